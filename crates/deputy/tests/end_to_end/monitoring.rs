//! Metrics and alert rules, as Prometheus's own tool sees them.

use std::fs;
use std::path::Path;

use deputy_local::Node;

use crate::harness::{TestCluster, bash};

#[test]
fn promtool_accepts_the_metrics_and_the_alerts_use_no_others() {
    let cluster = TestCluster::up("--shards 2");
    bash(&cluster.mount(0), "mkdir job; touch job/{1..9}; sync -f .");
    assert_eq!(cluster.metric(Node::Mount(0), "deputy_mount_saved_changes_total"), 10.0);

    let pages = [Node::Server(0), Node::Mount(0)].map(|node| cluster.metrics(node));
    for page in &pages {
        fs::write(cluster.scratch().join("page"), page).unwrap();
        bash(&cluster.scratch(), "promtool check metrics <page");
    }

    let deploy = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy");
    bash(&deploy, "promtool check rules alerts.yml; promtool test rules alerts-test.yml");
    for name in bash(&deploy, "grep -o 'deputy_[a-z_]*' alerts.yml").lines() {
        let mut series =
            pages.iter().flat_map(|page| page.lines()).filter_map(|line| line.split(['{', ' ']).next());
        assert!(series.any(|found| found == name), "an alert uses {name}, which nothing offers");
    }
}
