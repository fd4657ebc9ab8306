package skytile.simulation;

import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.cluster.Member;
import skytile.save.access.ClusterStatus;
import skytile.save.files.FileName;
import skytile.simulation.Site.Machine;
import skytile.world.SimulatedDisk;

/**
 * Everything that goes wrong. Any number of nodes may be down, paused or cut off at once, but only
 * one at a time is <em>wounded</em>: it has lost bytes that it had synced, and not yet healed.
 */
final class Faults {
  private record Kind(String name, Consumer<Machine> strike) {}

  /** Long enough for the scrub to go round every shard several times. */
  private static final int CALM_CHECKS_TO_HEAL = 12;

  private final Site site;
  private final FileAudit audit;
  private final Timeline timeline;
  private final SplittableRandom random;
  private final List<Kind> kinds = new ArrayList<>();
  private final long meanGapNanos;
  private Optional<Machine> wounded = Optional.empty();
  private List<FileName> rotten = List.of();
  private boolean stopped;

  Faults(Site site, FileAudit audit) {
    this.site = site;
    this.audit = audit;
    audit.excuse(machine -> wounded.equals(Optional.of(machine)));
    this.timeline = site.timeline;
    this.random = timeline.random;
    meanGapNanos = random.nextLong(300 * MILLI, 5 * SECOND);
    // Each seed leaves some kinds out, so that the others go deep.
    List.of(
            new Kind("kill", machine -> stop(machine, () -> {})),
            new Kind(
                "power cut",
                machine -> stop(machine, () -> machine.eachFolder(SimulatedDisk::powerCut))),
            new Kind(
                "power cut of all, as well as",
                _ ->
                    site.machines.forEach(
                        machine ->
                            stop(machine, () -> machine.eachFolder(SimulatedDisk::powerCut)))),
            new Kind("power cut in mid-write", this::cutInMidWrite),
            new Kind("pause", this::pause),
            new Kind("partition around", this::partition),
            new Kind(
                "slow links of",
                machine ->
                    lasting(
                        () -> site.links.slow(machine.member.id(), 2 * SECOND), site.links::heal)),
            new Kind(
                "slow disk of",
                machine ->
                    lasting(
                        () -> machine.life.slowDisk(4 * SECOND), () -> machine.life.slowDisk(0))),
            new Kind(
                "full disk of",
                machine ->
                    lasting(
                        () -> machine.eachFolder(disk -> disk.fillUp(random.nextInt(2000))),
                        () -> machine.eachFolder(SimulatedDisk::heal))),
            new Kind("passing disk errors on all, as well as", _ -> passingErrors()),
            new Kind(
                "clock jump of", machine -> machine.life.jumpClock(timeline.delay(3600 * SECOND))),
            new Kind("wipe", machine -> wound(machine, () -> wipe(machine))),
            new Kind(
                "old disk for",
                machine ->
                    restoreLater(
                        machine, List.of(machine.disk, machine.exposures, machine.register))),
            new Kind("rot in", machine -> wound(machine, machine.disk::flipBit)),
            new Kind(
                "lost file of",
                machine -> wound(machine, () -> stop(machine, machine.disk::loseFile))),
            new Kind(
                "rot in an exposure file of", machine -> wound(machine, () -> rotFile(machine))),
            new Kind(
                "lost exposure file of",
                machine -> wound(machine, () -> stop(machine, machine.exposures::loseFile))),
            new Kind(
                "rot in the register of", machine -> wound(machine, machine.register::flipBit)),
            new Kind(
                "lost file of the register of",
                machine -> wound(machine, () -> stop(machine, machine.register::loseFile))),
            new Kind(
                "old register for", machine -> restoreLater(machine, List.of(machine.register))),
            new Kind("change of membership for", this::changeMembership))
        .stream()
        .filter(_ -> random.nextInt(3) > 0)
        .forEach(kinds::add);
    site.links.mishaps(random.nextBoolean() ? 0 : 0.02);
    timeline.after(timeline.delay(meanGapNanos), this::strike);
  }

  /** Ends the faults, but leaves a minority down. */
  void healMajority() {
    heal();
    List<Machine> down = new ArrayList<>(wounded.stream().toList());
    if (down.isEmpty() && site.machines.size() > 1) {
      down.add(site.any());
    }
    for (Machine machine : down) {
      timeline.note("node " + machine.member.id() + " stays down");
      machine.life.kill();
    }
  }

  void heal() {
    stopped = true;
    timeline.note("healing");
    site.links.heal();
    site.links.mishaps(0);
    for (Machine machine : site.machines) {
      machine.eachFolder(SimulatedDisk::heal);
      machine.life.slowDisk(0);
      machine.life.pause(false);
      revive(machine);
    }
  }

  private void strike() {
    if (stopped || kinds.isEmpty()) {
      return;
    }
    Kind kind = kinds.get(random.nextInt(kinds.size()));
    Machine machine =
        random.nextInt(3) == 0 ? site.machines.get(site.log.leader().orElse(0)) : site.any();
    timeline.note(kind.name() + " node " + machine.member.id());
    kind.strike().accept(machine);
    timeline.after(random.nextLong(2 * meanGapNanos), this::strike);
  }

  private void lasting(Runnable begin, Runnable end) {
    begin.run();
    later(timeline.delay(15 * SECOND), end);
  }

  private void later(long nanos, Runnable task) {
    timeline.after(
        nanos,
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  private void stop(Machine machine, Runnable whileDown) {
    machine.life.kill();
    lasting(whileDown, () -> revive(machine));
  }

  private void revive(Machine machine) {
    if (machine.life.isDead()) {
      timeline.note("start node " + machine.member.id());
      try {
        site.start(machine);
      } catch (UncheckedIOException _) {
        // A node that cannot list its shards stops, and its supervisor starts it again.
        machine.life.kill();
        later(SECOND, () -> revive(machine));
      }
    }
  }

  /** No stored byte changes, so this wounds nobody. */
  private void passingErrors() {
    Set<SimulatedDisk.Call> calls =
        Stream.of(SimulatedDisk.Call.values())
            .filter(_ -> random.nextInt(3) > 0)
            .collect(Collectors.toSet());
    int oneIn = 1 << random.nextInt(4);
    lasting(
        () ->
            site.machines.forEach(
                machine -> machine.eachFolder(disk -> disk.failSome(calls, oneIn))),
        () ->
            site.machines.forEach(
                machine -> machine.eachFolder(disk -> disk.failSome(Set.of(), 1))));
  }

  private void cutInMidWrite(Machine machine) {
    machine.eachFolder(disk -> disk.failAfter(random.nextInt(12)));
    later(2 * SECOND, () -> stop(machine, () -> machine.eachFolder(SimulatedDisk::powerCut)));
  }

  private void pause(Machine machine) {
    Life life = machine.life;
    lasting(() -> life.pause(true), () -> life.pause(false));
  }

  private void partition(Machine machine) {
    int ways = random.nextInt(3);
    boolean fromAll = random.nextBoolean();
    lasting(
        () -> {
          for (Machine other : site.machines) {
            if (fromAll || random.nextBoolean()) {
              site.links.cut(
                  ways == 0 ? other.member.id() : machine.member.id(), other.member.id());
              site.links.cut(
                  ways == 1 ? machine.member.id() : other.member.id(), machine.member.id());
            }
          }
        },
        site.links::heal);
  }

  private void wipe(Machine machine) {
    stop(machine, () -> machine.eachFolder(SimulatedDisk::wipe));
    site.log.wipe(machine.member.id());
  }

  private void restoreLater(Machine machine, List<SimulatedDisk> folders) {
    List<SimulatedDisk> copies = folders.stream().map(SimulatedDisk::copy).toList();
    later(
        random.nextLong(20 * SECOND),
        () ->
            wound(
                machine,
                () ->
                    stop(
                        machine,
                        () ->
                            IntStream.range(0, copies.size())
                                .forEach(at -> folders.get(at).restore(copies.get(at))))));
  }

  /** Status cannot show this until the scrub has found it, so the wound is watched on the disk. */
  private void rotFile(Machine machine) {
    List<FileName> whole = audit.logged().filter(name -> FileAudit.holds(machine, name)).toList();
    machine.exposures.flipBit();
    rotten = whole.stream().filter(name -> !FileAudit.holds(machine, name)).toList();
  }

  private boolean hasRot(Machine machine) {
    return audit
        .logged()
        .anyMatch(name -> rotten.contains(name) && !FileAudit.holds(machine, name));
  }

  private void wound(Machine machine, Runnable harm) {
    if (wounded.isEmpty() && site.machines.size() > 1) {
      timeline.note("node " + machine.member.id() + " is wounded");
      wounded = Optional.of(machine);
      harm.run();
      awaitHealing(machine, 0);
    }
  }

  private void awaitHealing(Machine machine, int calmChecks) {
    if (calmChecks == CALM_CHECKS_TO_HEAL) {
      wounded = Optional.empty();
      rotten = List.of();
      return;
    }
    later(
        SECOND,
        () ->
            site.ask(
                machine,
                services -> services.ledger().status(),
                status ->
                    awaitHealing(
                        machine,
                        status.nodes().stream().allMatch(ClusterStatus.Node::reachable)
                                && !hasRot(machine)
                            ? calmChecks + 1
                            : 0),
                _ -> awaitHealing(machine, 0)));
  }

  /** An operator's request may be refused, or fail, and is then not repeated. */
  private void changeMembership(Machine machine) {
    Member member = machine.member;
    int change = random.nextInt(3);
    site.ask(
        site.any(),
        services ->
            change == 0
                ? services.ledger().dropMember(member.id())
                : services
                    .ledger()
                    .putMember(
                        new Member(
                            member.id(), member.host(), member.port(), member.zone(), change == 1)),
        _ ->
            timeline.note(
                "node "
                    + member.id()
                    + List.of(" is dropped", " holds tiles", " is drained").get(change)),
        _ -> {});
  }
}
