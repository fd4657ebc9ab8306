# admin-token-in-the-clear

**Found by** an independent test of mirrors. With `--listen 0.0.0.0` and no certificate, a mirror took its admin token over plain HTTP from the network.

**Cause.** A node turns to HTTPS beyond loopback. A mirror has no authority to make a certificate with, and nobody had drawn the consequence for its admin routes.

**Fix.** Such a mirror answers 403 on those routes to any address but loopback, before it looks at the token. Refusing to start would have broken every mirror that only serves alerts to its site.

A refusal comes too late for a token that has been sent, and the same goes for `http://` typed for a node that speaks HTTPS. So the Java client, and with it every command, first asks without the token where it would cross a network in the clear, and sends it only after a 401. That takes a node with `https=false`, which therefore works as before, with no new option.

**Cost.** A backup of such a mirror is taken on its own machine, or with a certificate. One more round trip to each plain node, once.

**Tests.** `LocalAdminTest`, `TokenGuardTest`.
