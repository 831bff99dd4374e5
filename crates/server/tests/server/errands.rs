//! A server's own client shares that server's store.

use std::sync::mpsc;
use std::time::Duration;

use deputy_client::{CallId, Caller, Config, op};
use deputy_driver::Driver;
use deputy_net::Dialer;
use deputy_packs::Packs;
use deputy_proto::{Ino, Stamp};
use deputy_store::Store;

use crate::harness::{FIRST, PATIENCE, TestCluster, eventually};

#[test]
fn a_servers_own_client_does_not_make_it_forget_that_its_store_has_gone_back() {
    let cluster = TestCluster::start(1, 1);
    let [of_mount, of_server] = [(); 2].map(|()| {
        let store = Store::open(&cluster.description).unwrap();
        store.expect_stamp(Some(Stamp::Spent(u64::MAX)));
        assert_eq!(store.probe(), Err(store.gone_back()));
        store
    });
    let config = || Config::new(1, vec![FIRST], "tester".into());
    let dialer =
        || Dialer::new(&cluster.client, [(FIRST, cluster.address(FIRST))].into(), Duration::ZERO).unwrap();
    let list_the_root = |driver: &Driver| {
        let (answer, answered) = mpsc::channel();
        let list = op::List { dir: Ino::ROOT };
        driver.call(CallId(0), Caller::default(), list, move |it| _ = answer.send(it.is_ok()));
        assert_eq!(answered.recv_timeout(PATIENCE), Ok(true));
    };

    let mount = Driver::start(config(), dialer(), Packs::new(of_mount.clone(), 0), drop, drop).unwrap();
    list_the_root(&mount);
    eventually("the server tells its clients which stamp to expect", || of_mount.probe().ok());
    let errand = Driver::start_in_server(config(), dialer(), of_server.clone()).unwrap();
    list_the_root(&errand);
    assert_eq!(of_server.probe(), Err(of_server.gone_back()));
}
