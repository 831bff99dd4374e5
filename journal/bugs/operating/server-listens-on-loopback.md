# The guide's cluster never formed with Debian's hosts file

**Found by** a tester who read the design.

**How it showed.** With `127.0.1.1 meta0` in `/etc/hosts`, that server listened on loopback alone.

**Cause.** It bound the address that its own name had on its own machine.

**Fix.** If a name other than `localhost` gives a loopback address, and the other servers are not all on loopback, it listens on all addresses. So do its metrics. The log has the socket (`server/src/listening.rs`).

**Tests.** `server: listening::tests`.

**Cost.** Such a server looks the others' names up as it starts.
