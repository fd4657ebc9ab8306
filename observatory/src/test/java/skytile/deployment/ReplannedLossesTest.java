package skytile.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cluster.Charter;
import skytile.node.LossRecord;
import skytile.node.settings.Address;
import skytile.save.ledger.Loss;
import skytile.serve.backup.BackupContents;

class ReplannedLossesTest {
  @Test
  void aPlanTellsANewMachineOfEachRestoreBeforeThisOne(@TempDir Path dir) throws IOException {
    ClusterFolder plan = new ClusterFolder(dir);
    plan.create(plan.draft(List.of(new Address("sky0.example.org", 7400)), Map.of()));
    plan.finishCreate();

    for (int earlier = 0; earlier < 3; earlier++) {
      assertThat(LossRecord.ofFormerClusters(Refounding.replan(plan).getFirst())).hasSize(earlier);
    }
  }

  @Test
  void aBackupOfAnyAgeGetsJustTheLossesThatCameAfterIt() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      BackupContents backup = BackupContents.empty(new Charter(10, 2, 2, 1));
      List<Loss> all = new ArrayList<>();
      List<Loss> recorded = new ArrayList<>();
      int inBackup = random.nextInt(5);
      for (int left = random.nextInt(5); left > 0; left--) {
        Loss loss = new Loss(61_000 + all.size() + random.nextDouble(), random.nextInt(3));
        backup = all.size() < inBackup ? backup.after(loss) : backup;
        all.add(loss);
        // By two nodes, and before its last id was stated.
        Collections.addAll(recorded, loss, loss, new Loss(loss.mjd(), 0));
      }
      Collections.shuffle(recorded, random);

      assertThat(backup.knowing(recorded).losses()).isEqualTo(all);
    }
  }
}
