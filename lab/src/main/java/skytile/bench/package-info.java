/** Benchmarks that start real clusters, load them, and verify every alert that they time. */
package skytile.bench;
