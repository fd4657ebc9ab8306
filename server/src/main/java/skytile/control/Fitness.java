package skytile.control;

/** How well a voter could lead, going by what it holds. The best comes first. */
enum Fitness {
  CAUGHT_UP,
  /** It has every file, but no shard, or only some of its shards are up to date. */
  PARTLY,
  /** It lacks files, or none of its shards is up to date, or it has not just reported. */
  BEHIND
}
