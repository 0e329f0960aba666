//! What operators' tools rely on.

use std::collections::HashSet;

use kestrel_ledger::{Block, Header};

use super::*;

#[tokio::test]
async fn the_dashboard_and_the_alerts_name_only_metrics_that_exist() {
    let mut rig = Rig::running();
    rig.finalize(Vec::new(), Vec::new(), true).await;
    let is_counted = async {
        while rig.client.status().await.unwrap().history_copies.is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, is_counted).await.unwrap();
    let (home, key) = (rig.folder.path(), node_key(1).mesh_key());
    std::fs::create_dir(home.join("evidence")).unwrap();
    std::fs::write(home.join(format!("evidence/{key}-notarize-notarize-0-1.json")), "").unwrap();
    let places = vec![kestrel_chain::Place::folder(home.into()).unwrap()];
    rig.chains[0].0.use_archives(kestrel_chain::Archives {
        places,
        bound: 1,
        newest: 1,
        own_disk: None,
    });
    tokio::spawn(rig.api.clone().watch_business(home.into(), vec![home.join("backup")]));
    let has_looked = async {
        loop {
            match rig.client.metrics().await.unwrap() {
                scrape
                    if ["conflicting_votes{", "archive_missing_blocks{"]
                        .iter()
                        .all(|it| scrape.contains(it)) =>
                {
                    break scrape;
                }
                _ => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    let scrape = tokio::time::timeout(PATIENCE, has_looked).await.unwrap();
    let names = |text: &str| -> HashSet<String> {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        words.filter(|word| word.starts_with("kestrel_")).map(str::to_owned).collect()
    };
    let samples = scrape.lines().filter(|line| !line.starts_with('#'));
    let served: HashSet<_> = samples.flat_map(names).collect();
    for file in ["grafana-dashboard.json", "alerts.yml", "alerts.test.yml"] {
        let path = format!("{}/../../deploy/{file}", env!("CARGO_MANIFEST_DIR"));
        let used = names(&std::fs::read_to_string(path).unwrap());
        assert!(!used.is_empty());
        assert_eq!(&used - &served, HashSet::new(), "in {file}");
    }
}

#[tokio::test]
async fn the_description_defines_every_schema_that_it_names() {
    let rig = Rig::starting(Limits::default());
    let text = rig.request("GET", "/openapi.json").send().await.unwrap().text().await.unwrap();
    let description: serde_json::Value = serde_json::from_str(&text).unwrap();
    for reference in text.split(r##""$ref":"#"##).skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(description.pointer(pointer).is_some(), "{pointer}");
    }
    assert!(text.contains("$ref"));
}

#[tokio::test]
async fn a_history_that_is_not_counted_yet_is_not_shown_as_nothing_left() {
    let rig = Rig::starting(Limits::default());
    let text = async |path| rig.request("GET", path).send().await.unwrap().text().await.unwrap();
    assert!(text("/v1/status").await.contains(r#""history_blocks_left":null"#));
    assert!(!text("/metrics").await.contains("backfill_remaining_bytes"));
    let description: serde_json::Value =
        serde_json::from_str(&text("/openapi.json").await).unwrap();
    let field =
        &description["components"]["schemas"]["Status"]["properties"]["history_blocks_left"];
    assert_eq!(field["type"], serde_json::json!(["integer", "null"]));
}

#[tokio::test]
async fn a_counter_never_falls() {
    let mut rig = Rig::running();
    for _ in 0..2 {
        let scrape = rig.request("GET", "/metrics").send().await.unwrap().text().await.unwrap();
        assert!(scrape.contains(r#"{purpose="blocks",direction="received"} 1000"#), "{scrape}");
        rig.finalize(Vec::new(), Vec::new(), true).await;
    }
}

#[tokio::test]
async fn a_leaders_timestamp_neither_hides_a_halt_nor_feigns_one() {
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
    for stamp in [now() + Duration::from_mins(50), Duration::from_secs(1)] {
        let mut rig = Rig::running();
        rig.finalize(Vec::new(), Vec::new(), true).await;
        rig.chains[0].0.caught_up().await;
        rig.client.status().await.unwrap();
        let (template, set) = (rig.committee.step().block, rig.committee.set().clone());
        let header = Header { timestamp: stamp.as_millis() as u64, ..template.header().clone() };
        let certificate = rig.committee.certify(&header, &set, 0..set.quorum());
        let before = now();
        let block = Arc::new(Block::seal(header, Vec::new()));
        rig.chains[0].0.add(block, Some(certificate)).await.unwrap();

        let age = async || rig.client.status().await.unwrap().block_age_ms.unwrap();
        let first = age().await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        let later = age().await;
        assert!(later >= first + 200, "{first} ms, then {later} ms");
        assert!(u128::from(later) <= (now() - before).as_millis());

        let scrape = rig.request("GET", "/metrics").send().await.unwrap().text().await.unwrap();
        let gauge =
            scrape.lines().find_map(|it| it.strip_prefix("kestrel_last_block_timestamp_seconds "));
        let time = Duration::from_secs_f64(gauge.unwrap().parse().unwrap());
        assert!(before < time + Duration::from_millis(1) && time < now(), "{time:?}");
    }
}

#[tokio::test]
async fn a_probe_is_answered_although_clients_at_its_address_hold_every_connection() {
    let rig = Rig::starting(Limits { connections: 2, ..Limits::default() });
    let address = rig.api.serve_operators(([127, 0, 0, 1], 0).into(), &Handle::current()).unwrap();
    let _streams = [rig.client.events().await.unwrap(), rig.client.events().await.unwrap()];
    assert!(rig.request("GET", "/v1/status").send().await.is_err());
    for path in ["/health/live", "/metrics"] {
        assert_eq!(rig.request("GET", path).send().await.unwrap().status(), 200);
    }
    let operator = Client::new(&format!("http://{address}")).unwrap();
    operator.overview().await.unwrap();
    assert_eq!(operator.genesis().await.unwrap_err().code(), Some(ErrorCode::NotFound));
}

#[tokio::test]
async fn no_web_page_asks_for_leave_and_with_an_operators_port_no_client_does() {
    let rig = Rig::starting(Limits::default());
    let routes = || [rig.request("POST", "/v1/leave"), rig.request("GET", "/v1/copies")];
    for (header, value) in [("origin", "https://example.org"), ("sec-fetch-site", "cross-site")] {
        for request in routes() {
            assert_eq!(refusal(request.header(header, value)).await, ErrorCode::Malformed);
        }
    }
    for request in routes() {
        assert_eq!(refusal(request).await, ErrorCode::NotYetAvailable);
    }
    let address = rig.api.serve_operators(([127, 0, 0, 1], 0).into(), &Handle::current()).unwrap();
    for request in routes() {
        assert_eq!(refusal(request).await, ErrorCode::NotFound);
    }
    let leave = Client::new(&format!("http://{address}")).unwrap().leave(None).await;
    assert_eq!(leave.unwrap_err().code(), Some(ErrorCode::NotYetAvailable));
}

#[tokio::test]
async fn clients_are_sent_only_to_a_node_that_has_started_and_is_not_stopping() {
    let rig = Rig::starting(Limits::default());
    assert_eq!(refusal(rig.request("GET", "/health/serving")).await, ErrorCode::NotYetAvailable);
    let rig = rig.attached();
    assert_eq!(rig.request("GET", "/health/serving").send().await.unwrap().status(), 200);
    rig.api.begin_to_stop();
    assert_eq!(refusal(rig.request("GET", "/health/serving")).await, ErrorCode::NotYetAvailable);
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_proxy_cannot_send_a_second_clients_request_in_the_first_ones_name() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let (rig, socket) =
        (Rig::starting(Limits::default()), tokio::net::TcpSocket::new_v4().unwrap());
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let (mut link, mut head) = (socket.connect(rig.api.address()).await.unwrap(), Vec::new());
    link.write_all(b"GET /health/live HTTP/1.1\r\nHost: for=192.0.2.1\r\n\r\n").await.unwrap();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(link.read_u8().await.unwrap());
    }
    assert!(String::from_utf8(head).unwrap().contains("connection: close"));
}
