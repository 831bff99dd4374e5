//! Metrics, alert rules and the dashboard, as Prometheus sees them, and health checks.

use std::fs;
use std::path::Path;
use std::process::Command;

use deputy_local::Node;

use crate::harness::{TestCluster, accept_loss, bash, eventually, fail};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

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

    let deploy = Path::new(DEPLOY);
    bash(deploy, "promtool check rules alerts.yml; promtool test rules alerts-test.yml");
    for name in bash(deploy, "grep -o 'deputy_[a-z_]*' alerts.yml").lines() {
        let mut series =
            pages.iter().flat_map(|page| page.lines()).filter_map(|line| line.split(['{', ' ']).next());
        assert!(series.any(|found| found == name), "an alert uses {name}, which nothing offers");
    }
}

#[test]
fn status_names_a_server_that_refuses_new_mounts() {
    let cluster = TestCluster::up("--servers 1 --replicas 1 --shards 1");
    cluster.kill(&[Node::Server(0)]);
    let mut server = cluster.command("server --id 0 --max-connections 1");
    server.arg("--data").arg(cluster.layout.disk(0));
    cluster.start(Node::Server(0), server);
    bash(&cluster.mount(0), "touch file; sync -f .");
    assert!(fail(&mut cluster.command("status")).contains("server 0 refuses new mounts"));
}

/// The body, and then the status, which is 000 if nothing answers.
fn health(cluster: &TestCluster, node: Node) -> String {
    let address = cluster.metrics_address(node);
    bash(
        Path::new("/"),
        &format!("curl -s --noproxy '*' -w '%{{http_code}}' http://{address}/health || true"),
    )
}

#[test]
fn a_servers_health_check_fails_while_its_shard_has_no_majority() {
    let cluster = TestCluster::up("--shards 1 --mounts 0");
    let answer = || health(&cluster, Node::Server(0));
    eventually("it is healthy", || answer() == "ok\n200");
    cluster.kill(&[Node::Server(1), Node::Server(2)]);
    eventually("it names the shard", || {
        answer().strip_suffix("503").is_some_and(|it| it.starts_with("shard 0: "))
    });
    cluster.revive();
    eventually("it is healthy again", || answer() == "ok\n200");
}

#[test]
fn a_mounts_health_check_fails_until_its_loss_is_accepted() {
    let cluster = TestCluster::up("--servers 1 --shards 1");
    assert_eq!(health(&cluster, Node::Mount(0)), "ok\n200");
    let file = fs::File::create(cluster.mount(0).join("locked")).unwrap();
    file.lock().unwrap();
    cluster.kill(&[Node::Mount(0)]);
    cluster.revive();
    drop(file);
    assert!(health(&cluster, Node::Mount(0)).ends_with("see `deputy loss`\n503"));
    accept_loss(&cluster.mount(0));
    assert_eq!(health(&cluster, Node::Mount(0)), "ok\n200");
}

#[test]
fn a_real_prometheus_has_a_number_for_every_query_of_the_dashboard() {
    let cluster = TestCluster::up("--servers 1 --shards 1");
    let job = |(name, node)| serde_json::json!({ "job_name": name, "static_configs": [{ "targets": [cluster.metrics_address(node)] }] });
    let jobs = [("deputy-server", Node::Server(0)), ("deputy-mount", Node::Mount(0))].map(job);
    let settings = serde_json::json!({ "global": { "scrape_interval": "1s" }, "scrape_configs": jobs });
    fs::write(cluster.scratch().join("prometheus.yml"), settings.to_string()).unwrap();
    let address = deputy_local::reserve_ports(cluster.layout.root(), 1).unwrap()[0];
    let mut prometheus = Command::new("setpriv")
        .args(["--pdeathsig", "KILL", "prometheus", "--log.level=warn", "--config.file=prometheus.yml"])
        .args(["--storage.tsdb.path=data", &format!("--web.listen-address={address}")])
        .current_dir(cluster.scratch())
        .spawn()
        .unwrap();

    let dashboard: serde_json::Value =
        serde_json::from_slice(&fs::read(format!("{DEPLOY}/dashboard.json")).unwrap()).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    assert!(!panels.is_empty());
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "5m");
        eventually(&query, || {
            bash(&cluster.mount(0), "mktemp -d -p .; sync -f .; df .");
            let mut curl = Command::new("curl");
            curl.args(["-s", "--noproxy", "*", "--data-urlencode", &format!("query={query}")]);
            let output = curl.arg(format!("http://{address}/api/v1/query")).output().unwrap();
            let answer: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            answer["data"]["result"][0]["value"][1]
                .as_str()
                .is_some_and(|it| it.parse().is_ok_and(f64::is_finite))
        });
    }
    prometheus.kill().unwrap();
    prometheus.wait().unwrap();
}
