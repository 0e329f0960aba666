//! Clients that are wrong, greedy or slow.

use std::{net::IpAddr, num::NonZero, sync::mpsc};

use futures::future::join_all;
use kestrel_client::MAX_BATCH;
use kestrel_work::{Pool, Urgency};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::oneshot,
    time::{sleep, timeout},
};

use super::*;
use crate::http::reply::{BINARY, JSON};

#[tokio::test]
async fn bad_input_gets_a_stable_code_and_changes_nothing() {
    let rig = Rig::running();
    rig.chains[0].0.caught_up().await;
    let get = |path: &str| rig.request("GET", path);
    let post = |media_type, body: Vec<u8>| {
        rig.request("POST", "/v1/transfers").header("content-type", media_type).body(body)
    };
    let with = |field: &str, value| {
        let mut transfer = json!(rig.pay(0, 1, 0));
        transfer[field] = value;
        post(JSON, transfer.to_string().into())
    };
    let batch = async |transfers: Vec<_>| rig.client.submit(&transfers).await.unwrap_err().code();

    use ErrorCode::*;
    let cases = [
        (get("/v2/status"), NotFound),
        (get("/v1/blocks/0"), NotFound),
        (get(&format!("/v1/transfers/{}", rig.pay(0, 1, 0).id())), NotFound),
        (rig.request("DELETE", "/v1/status"), MethodNotAllowed),
        (get("/v1/accounts/abc"), Malformed),
        (get("/v1/accounts/%ff"), Malformed),
        (get(&format!("/v1/accounts/{}?stale=maybe", address(0))), Malformed),
        (get("/v1/blocks/-1"), Malformed),
        (get("/v1/handovers?from_epoch=x"), Malformed),
        (post("text/plain", b"{}".into()), UnsupportedMediaType),
        (post(JSON, b"{".into()), Malformed),
        (post(BINARY, vec![0; 145]), Malformed),
        (post(BINARY, vec![0; MAX_BATCH * Transfer::SIZE + 1]), TooLarge),
        (with("amount", json!(1)), Malformed),
        (with("amount", json!("18446744073709551616")), Malformed),
        (with("amount", json!("2")), BadSignature),
    ];
    for (index, (request, code)) in cases.into_iter().enumerate() {
        assert_eq!(refusal(request).await, code, "case {index}");
    }
    assert_eq!(batch((0..21).map(|nonce| rig.pay(0, 1, nonce)).collect()).await, Some(SenderFull));
    assert_eq!(batch((0..51).map(|from| rig.pay(from, 1, 0)).collect()).await, Some(MempoolFull));
    assert_eq!(rig.client.status().await.unwrap().pending_transfers, 0);

    assert_eq!(with("amount", json!("1")).send().await.unwrap().status(), 202);
}

#[tokio::test]
async fn a_client_that_sends_all_of_a_huge_body_first_can_read_its_refusal() {
    const BYTES: usize = 32 << 20;
    let rig = Rig::running();
    let mut stream = TcpStream::connect(rig.api.address()).await.unwrap();
    let head = format!(
        "POST /v1/transfers HTTP/1.1\r\nContent-Type: {BINARY}\r\nContent-Length: {BYTES}\r\n\r\n"
    );
    stream.write_all(&[head.into_bytes(), vec![0; BYTES]].concat()).await.unwrap();
    let mut reply = [0; 12];
    stream.read_exact(&mut reply).await.unwrap();
    assert_eq!(&reply, b"HTTP/1.1 413");
}

#[tokio::test]
async fn the_time_to_reach_the_limit_is_not_taken_from_the_time_to_send_the_rest() {
    const BYTES: usize = 32 << 20;
    let rig = Rig::running();
    let mut stream = TcpStream::connect(rig.api.address()).await.unwrap();
    let head = format!(
        "POST /v1/transfers HTTP/1.1\r\nContent-Type: {BINARY}\r\nContent-Length: {BYTES}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    for bytes in [FULL_BODY + 1, BYTES - FULL_BODY - 1] {
        sleep(Limits::default().stall.mul_f32(0.6)).await;
        stream.write_all(&vec![0; bytes]).await.unwrap();
    }
    let mut reply = [0; 12];
    stream.read_exact(&mut reply).await.unwrap();
    assert_eq!(&reply, b"HTTP/1.1 413");
}

#[tokio::test]
async fn a_huge_body_that_nothing_reads_does_not_hide_its_refusal() {
    const BYTES: usize = 32 << 20;
    let rig = Rig::running();
    for (request, status) in [
        ("POST /v1/transfers", "415"),
        ("POST /v1/accounts", "415"),
        ("POST /v1/transfers?what=1", "400"),
        ("POST /v1/nothing", "404"),
        ("PUT /v1/transfers", "405"),
    ] {
        for connection in ["keep-alive", "close"] {
            let mut stream = TcpStream::connect(rig.api.address()).await.unwrap();
            let head = format!(
                "{request} HTTP/1.1\r\nConnection: {connection}\r\nContent-Type: text/plain\r\n\
                 Content-Length: {BYTES}\r\n\r\n"
            );
            stream.write_all(&[head.into_bytes(), vec![0; BYTES]].concat()).await.expect(request);
            let mut reply = [0; 12];
            stream.read_exact(&mut reply).await.expect(request);
            assert_eq!(reply, format!("HTTP/1.1 {status}").as_bytes(), "{request}");
        }
    }
}

#[tokio::test]
async fn a_refused_body_is_not_asked_for_and_one_that_stalls_is_cut_off() {
    let rig = Rig::starting(Limits { stall: Duration::from_millis(300), ..Limits::default() });
    for expects in ["Expect: 100-continue\r\n", ""] {
        let mut stream = TcpStream::connect(rig.api.address()).await.unwrap();
        let head = format!("POST /v1/nothing HTTP/1.1\r\n{expects}Content-Length: 9999\r\n\r\n");
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        assert!(reply.starts_with("HTTP/1.1 404"), "{reply}");
    }
}

#[tokio::test]
async fn a_client_that_stops_sending_is_cut_off() {
    let short = Duration::from_millis(300);
    let rig = Rig::starting(Limits { idle: short, stall: short, ..Limits::default() });
    let heard_after = async |request: &str| {
        let mut stream = TcpStream::connect(rig.api.address()).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut reply = String::new();
        timeout(PATIENCE, stream.read_to_string(&mut reply)).await.unwrap().unwrap();
        reply
    };
    heard_after("").await;
    heard_after("GET /v1/status HTTP/1.1\r\nHost").await;
    let head = "POST /v1/transfers HTTP/1.1\r\nContent-Type: application/octet-stream\r\n";
    let reply = heard_after(&format!("{head}Content-Length: 144\r\n\r\nonly this")).await;
    assert!(reply.starts_with("HTTP/1.1 408") && reply.contains(r#""code":"timeout""#), "{reply}");
    assert_eq!(rig.api.0.bodies.held_by(Some([127, 0, 0, 1].into())), 0);
}

const FULL_BODY: usize = MAX_BATCH * Transfer::SIZE;

/// Sends a full batch but for its last byte from 127.0.0.`host`, and waits until that address holds
/// as much.
async fn leave_a_body_unfinished(rig: &Rig, host: u8) -> IpAddr {
    let (socket, address) = (TcpSocket::new_v4().unwrap(), IpAddr::from([127, 0, 0, host]));
    socket.bind((address, 0).into()).unwrap();
    let mut stream = socket.connect(rig.api.address()).await.unwrap();
    let head = "POST /v1/transfers HTTP/1.1\r\nContent-Type: application/octet-stream\r\n";
    let head = format!("{head}Content-Length: {FULL_BODY}\r\n\r\n");
    tokio::spawn(async move {
        stream.write_all(&[head.into(), vec![0; FULL_BODY - 1]].concat()).await.unwrap();
        stream.read_u8().await
    });
    while rig.api.0.bodies.held_by(Some(address)) < FULL_BODY - 1 {
        sleep(Duration::from_millis(10)).await;
    }
    address
}

#[tokio::test]
async fn behind_a_backlog_a_node_refuses_to_look_at_all_that_is_sent_again() {
    let bounds = kestrel_mempool::Config { per_sender: MAX_BATCH, ..Default::default() };
    let runtime = Handle::current();
    let mut rig = Rig::starting_with(Limits::default(), bounds, &runtime, &runtime).attached();
    let batch = |from, count| Vec::from_iter((0..count as u64).map(|at| rig.pay(from, 1, at)));
    let (first, second, full_block) = (batch(0, MAX_BATCH), batch(1, MAX_BATCH), batch(9, 1500));
    for waiting in [&first, &second, &first, &second] {
        rig.client.submit(waiting).await.expect("no block has been full, so all is looked at");
    }
    rig.finalize(full_block, Vec::new(), true).await;

    // These are a minute's worth of what gets in behind a backlog.
    for _ in 0..15 {
        let replies = join_all([(); 4].map(|()| rig.client.submit(&first))).await;
        if let Some(refusal) = replies.into_iter().find_map(Result::err) {
            return assert_eq!(refusal.code(), Some(ErrorCode::MempoolFull));
        }
    }
    panic!("every copy was looked at");
}

#[tokio::test]
async fn one_address_cannot_take_all_the_room_for_bodies() {
    let rig =
        Rig::starting(Limits { body_bytes: 2 * FULL_BODY, stall: PATIENCE, ..Limits::default() });
    leave_a_body_unfinished(&rig, 2).await;
    let address = leave_a_body_unfinished(&rig, 2).await;
    // Time for the second body to be read too, if it were allowed to be.
    sleep(Duration::from_millis(200)).await;
    assert_eq!(rig.api.0.bodies.held_by(Some(address)), FULL_BODY - 1);
    assert_eq!(rig.client.submit(&[rig.pay(0, 1, 0)]).await.unwrap().accepted, 1);
}

#[tokio::test]
async fn unfinished_bodies_make_way_for_another_address() {
    let rig =
        Rig::starting(Limits { body_bytes: 2 * FULL_BODY, stall: PATIENCE, ..Limits::default() });
    leave_a_body_unfinished(&rig, 2).await;
    leave_a_body_unfinished(&rig, 3).await;
    assert_eq!(rig.client.submit(&[rig.pay(0, 1, 0)]).await.unwrap().accepted, 1);
}

#[tokio::test]
async fn a_reader_that_stops_loses_its_stream_and_holds_nobody_up() {
    let rig =
        Rig::starting(Limits { stall: Duration::from_secs(2), streams: 2, ..Limits::default() });
    let (_stopped, mut reading) = (rig.client.events().await, rig.client.events().await.unwrap());
    assert_eq!(refusal(rig.request("GET", "/v1/events")).await, ErrorCode::Busy);
    let deadline = Instant::now() + PATIENCE;
    for view in (0..).take_while(|_| rig.api.0.hub.readers() == 2) {
        assert!(Instant::now() < deadline);
        let event = abstention(0, view, "x".repeat(4096));
        rig.api.publish(event.clone());
        assert_eq!(reading.next().await.unwrap(), Some(event));
    }
}

#[tokio::test]
async fn one_address_cannot_take_all_the_streams() {
    let rig = Rig::starting(Limits { streams: 2, ..Limits::default() });
    let (_kept, mut newest) = (rig.client.events().await, rig.client.events().await.unwrap());
    let other = reqwest::Client::builder().no_proxy().local_address(Some([127, 0, 0, 2].into()));
    let request =
        other.tls_certs_only([]).build().unwrap().get(format!("{}/v1/events", rig.client.url()));
    assert_eq!(request.send().await.unwrap().status(), 200);
    assert_eq!(newest.next().await.unwrap(), None);
}

#[tokio::test]
async fn clients_that_the_shipped_proxy_names_have_parts_of_their_own() {
    for (proxy, greedy, other, status) in [
        (2, "10.0.0.2", "11.0.0.2", 200),
        (2, "2001:db8:1::1", "2001:db8:2::1", 200),
        (2, "2001:db8:1::1", "2001:db8:1::2", 503),
        // Any other proxy on this machine may pass on its clients' own headers.
        (1, "10.0.0.1", "11.0.0.1", 503),
    ] {
        let rig = Rig::starting(Limits { streams: 2, ..Limits::default() });
        let http =
            reqwest::Client::builder().no_proxy().tls_certs_only([]).http1_title_case_headers();
        let http = http.local_address(Some([127, 0, 0, proxy].into())).build().unwrap();
        let events = format!("{}/v1/events", rig.client.url());
        let open = |client| http.get(&events).header("host", format!("for={client}")).send();
        let _held = [open(greedy).await.unwrap(), open(greedy).await.unwrap()];
        assert_eq!(open(other).await.unwrap().status(), status, "{other}");
    }
}

#[tokio::test]
async fn connections_are_bounded_and_their_places_come_back() {
    let rig = Rig::starting(Limits { connections: 2, ..Limits::default() });
    let held = [rig.client.events().await.unwrap(), rig.client.events().await.unwrap()];
    assert!(rig.client.status().await.is_err());
    drop(held);
    kestrel_client::retry(PATIENCE, || rig.client.status()).await.unwrap();
}

#[tokio::test]
async fn events_flow_while_the_threads_for_requests_are_taken() {
    let pool = Pool::start("answering", Urgency::Answer, NonZero::<usize>::MIN).unwrap();
    let rig = Rig::starting_on(Limits::default(), pool.handle(), pool.handle());
    let mut events = rig.client.events().await.unwrap();

    let ((taken, is_taken), (release, released)) = (oneshot::channel(), mpsc::channel::<()>());
    pool.handle().spawn(async move {
        taken.send(()).unwrap();
        let _ = released.recv();
    });
    is_taken.await.unwrap();
    let event = abstention(1, 2, "none".into());
    rig.api.publish(event.clone());
    let heard = timeout(PATIENCE, events.next()).await;
    assert_eq!(heard.unwrap().unwrap(), Some(event));
    drop(release);
}

#[tokio::test]
async fn http2_gives_the_same_answers_to_more_queries_than_fit_at_once_and_serves_nothing_else() {
    let rig = Rig::running();
    let client = rig.client.clone().with_timeout(PATIENCE).with_http2_queries().unwrap();
    let expected = rig.client.account(&address(0), Default::default()).await.unwrap();
    let ask = async |_| client.account(&address(0), Default::default()).await.unwrap();
    assert!(join_all((0..1500).map(ask)).await.iter().all(|answer| *answer == expected));

    let http2 = reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge();
    let status = http2.build().unwrap().get(format!("{}/v1/status", client.url())).send().await;
    assert!(format!("{status:?}").contains("HTTP_1_1_REQUIRED"), "{status:?}");
}

#[tokio::test]
async fn an_http2_connection_ends_when_it_is_idle_or_another_address_needs_its_place() {
    let open = async |rig: &Rig, from: u8| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, from], 0).into()).unwrap();
        let mut stream = socket.connect(rig.api.address()).await.unwrap();
        stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
        stream.read_u8().await.expect("the server's settings");
        stream
    };
    let ends = async |mut stream: TcpStream| {
        drop(timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap());
    };
    let rig = Rig::starting(Limits { idle: Duration::from_secs(2), ..Limits::default() });
    ends(open(&rig, 2).await).await;
    let rig = Rig::starting(Limits { multiplexed: 1, idle: 2 * PATIENCE, ..Limits::default() });
    let (first, _second) = (open(&rig, 2).await, open(&rig, 3).await);
    ends(first).await;
}

#[tokio::test]
async fn an_address_that_is_far_over_its_share_is_not_even_read() {
    // A microsecond a second, so one request is minutes too much.
    let rig = Rig::starting(Limits { cores: 1.5e-6, ..Limits::default() });
    let send = async |request: &[u8]| {
        let mut stream = TcpStream::connect(rig.api.address()).await.unwrap();
        stream.write_all(request).await.unwrap();
        stream
    };
    // These are no requests, so nothing could wait for the limit once they were read.
    let lines = [&[b'\n'; 50_000][..], b"\0\r\n\r\n"].concat();
    let (mut first, mut second) = (send(&lines).await, send(&lines).await);
    let refused = async { tokio::try_join!(first.read_u8(), second.read_u8()) };
    assert!(timeout(Duration::from_secs(1), refused).await.is_err(), "all of it was parsed");
}

#[tokio::test]
async fn a_head_is_served_up_to_64_kib_and_no_further() {
    let rig = Rig::starting(Limits::default());
    for (bytes, status) in [(64 << 10, b"HTTP/1.1 200"), ((64 << 10) + 1, b"HTTP/1.1 431")] {
        let start = "GET /health/live HTTP/1.1\r\nPadding: ";
        let head = format!("{start}{}\r\n\r\n", "a".repeat(bytes - start.len() - 4));
        let mut stream = TcpStream::connect(rig.api.address()).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut reply = [0; 12];
        stream.read_exact(&mut reply).await.unwrap();
        assert_eq!(&reply, status, "{bytes} bytes");
    }
}
