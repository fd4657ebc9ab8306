# relay-leaves-varnish-open

**Found by** reading the guide to relays, which left it to a firewall that Debian's Varnish listens on every address.

**Fix.** `deploy/relay-varnish.conf` gives Debian's unit the same command with `127.0.0.1`, and the guide installs it. It was compared with the packaged unit, and has not been run under systemd.

**Test.** `ShippedFilesTest.aRelaysCacheListensOnlyWhereItsProxyLooksForIt`.
