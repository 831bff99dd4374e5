//! A revoked certificate gets no server to use the store for it.

use deputy_net::Role;
use deputy_proto::{PackId, Refusal, RelayPart, Reply, Request, Resident, Seq};

use crate::harness::{FIRST, PATIENCE, ROOT_SHARD, TestCluster, eventually};
use crate::wire::Wire;

/// The tokens of which `wire` hears up to an answer that comes from the shard.
fn looked_for(wire: &mut Wire) -> Vec<u64> {
    let mut tokens = Vec::new();
    wire.send(ROOT_SHARD, Request::Ping);
    wire.expect(|_, reply| {
        if let Reply::LookedFor { token, .. } = reply {
            tokens.push(*token);
        }
        matches!(reply, Reply::Pong).then_some(())
    });
    tokens
}

#[test]
fn a_revoked_certificate_has_no_token_looked_for_and_no_pack_relayed() {
    let cluster = TestCluster::start(1, 1);
    let key = cluster.issue(Role::Client);
    let [mut revoked, mut other] = [&key, &cluster.client].map(|it| Wire::connect(&cluster, FIRST, it));
    let (session, _) = eventually("it has a session", || revoked.hello(ROOT_SHARD, None));
    let await_a_look = |wire: &mut Wire, token| {
        eventually("a token is looked for", || {
            wire.send(ROOT_SHARD, Request::LookFor { token });
            looked_for(wire).contains(&token).then_some(())
        })
    };
    await_a_look(&mut revoked, 0);
    let mut admin = cluster.admin().with_timeout(PATIENCE);
    eventually("it is revoked", || admin.revoke(ROOT_SHARD, key.principal()).ok()?.then_some(()));

    // The server finds out a moment after its replica.
    let (mut revoked, mut token, mut unanswered) = (Wire::connect(&cluster, FIRST, &key), 0, 0);
    eventually("it is no longer answered, though the other is", || {
        token += 1;
        revoked.send(ROOT_SHARD, Request::LookFor { token });
        await_a_look(&mut other, token);
        unanswered = if looked_for(&mut revoked).is_empty() { unanswered + 1 } else { 0 };
        (unanswered == 10).then_some(())
    });

    let pack = PackId { shard: ROOT_SHARD, session, batch: Seq(1) };
    let contents = Resident { pack, offset: 0, bytes: "contents".into() };
    revoked.send(ROOT_SHARD, Request::Relay(RelayPart { number: 1, pack_bytes: 8, contents }.into()));
    assert_eq!(revoked.refusal(), Refusal::Revoked);
}
