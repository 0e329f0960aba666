use std::net::{Ipv4Addr, UdpSocket};

use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpSocket},
    time::sleep,
};

use super::*;

type End = (Reader, Writer, Option<Upgrade>);

/// The ends that accepted and that dialled, with segments of this size.
async fn connect(segment: u32, quic: &[Arc<Quic>; 2]) -> [End; 2] {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    SockRef::from(&socket).set_tcp_mss(segment).unwrap();
    let dialled = socket.connect(listener.local_addr().unwrap()).await.unwrap();
    [split(listener.accept().await.unwrap().0, &quic[0]), split(dialled, &quic[1])]
}

fn upgrade([server, client]: &mut [End; 2], lane: Lane) {
    let ticket = server.2.take().unwrap().for_lane(lane).offer().unwrap();
    client.2.take().unwrap().redeem(ticket);
}

/// Sends new bytes one way, and checks them.
async fn pass((_, writer, _): &mut End, (reader, ..): &mut End, length: usize) {
    let (sent, mut received) = (Vec::from_iter(rand::random_iter().take(length)), vec![0; length]);
    tokio::try_join!(writer.write_all(&sent), reader.read_exact(&mut received)).unwrap();
    assert!(sent == received);
}

#[tokio::test]
async fn bytes_keep_their_order_across_the_move_and_the_end_of_tcp_ends_them() {
    let quic = Default::default();
    let mut ends = connect(1400, &quic).await;
    // These are still unread when the stream that follows them arrives.
    ends[0].1.write_all(b"by TCP").await.unwrap();
    upgrade(&mut ends, Lane::Urgent);
    let [mut server, mut client] = ends;
    while server.0.quic.is_none() {
        pass(&mut client, &mut server, 100_000).await;
    }
    server.1.write_all(b", by QUIC").await.unwrap();
    while client.0.quic.is_none() {
        std::future::poll_fn(|cx| client.0.poll_ready(cx)).await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    let mut text = [0; 15];
    client.0.read_exact(&mut text).await.unwrap();
    assert_eq!(&text, b"by TCP, by QUIC");

    pass(&mut server, &mut client, 20_000_000).await;
    assert_eq!(client.0.read, 6);
    // As when a process is killed, QUIC says nothing.
    SockRef::from(server.0.socket()).shutdown(std::net::Shutdown::Both).unwrap();
    assert_eq!(client.0.read(&mut text).await.unwrap(), 0);
}

#[tokio::test]
async fn a_connection_works_on_tcp_if_udp_gets_no_answer() {
    let quic = Default::default();
    let [mut server, mut client] = connect(1400, &quic).await;
    let hole = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let ticket = server.2.take().unwrap().offer().unwrap();
    Upgrade { remote: hole.local_addr().unwrap(), ..client.2.take().unwrap() }.redeem(ticket);
    hole.recv(&mut [0; 1500]).unwrap();
    pass(&mut server, &mut client, 1_000_000).await;
    pass(&mut client, &mut server, 1_000_000).await;
    assert_eq!([server.0.read, client.0.read], [1_000_000; 2]);
    let warning = async {
        while quic[1].silence.warned.lock().is_none() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_mins(1), warning).await.expect("nobody is told");
}

#[tokio::test]
async fn large_segments_stay_on_tcp_and_so_does_bulk_data_that_loses_nothing() {
    let quic = Default::default();
    assert!(connect(30_000, &quic).await.iter().all(|end| end.2.is_none()));

    let mut ends = connect(1400, &quic).await;
    SockRef::from(ends[0].0.socket()).set_tcp_congestion(b"reno").unwrap();
    upgrade(&mut ends, Lane::Bulk);
    let [mut server, mut client] = ends;
    while server.1.quic.is_none() {
        pass(&mut server, &mut client, 100).await;
    }
    let before = client.0.read;
    pass(&mut server, &mut client, 1000).await;
    assert_eq!(client.0.read, before + 1000);
}

#[tokio::test]
async fn a_ticket_lets_nobody_in_from_another_address() {
    let quic = Default::default();
    let [(.., server), (.., client)] = connect(1400, &quic).await;
    let (local, other) = (server.unwrap().local, Ipv4Addr::new(192, 0, 2, 1));
    let (ticket, connection) = quic[0].offer(local, other.into(), Room::MESH).unwrap();
    let client = client.unwrap();
    tokio::select! {
        accepted = connection => assert!(accepted.is_err()),
        answer = client.quic.redeem(local, &ticket, Room::MESH) => panic!("{answer:?}"),
    }
}

/// Moves the dialler's end to QUIC, through a relay that passes the handshake and the move, and then nothing.
async fn upgrade_through_a_relay_that_stops([server, client]: &mut [End; 2]) {
    let relay = tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let (ticket, upgrade) = (server.2.take().unwrap().offer().unwrap(), client.2.take().unwrap());
    let listener = upgrade.remote;
    Upgrade { remote: relay.local_addr().unwrap(), ..upgrade }.redeem(ticket);
    let relaying = tokio::spawn(async move {
        let (mut packet, mut dialler) = (vec![0; 1 << 16], listener);
        while let Ok((length, from)) = relay.recv_from(&mut packet).await {
            dialler = if from == listener { dialler } else { from };
            let to = if from == listener { dialler } else { listener };
            relay.send_to(&packet[..length], to).await.unwrap();
        }
    });
    while client.1.quic.is_none() {
        pass(client, server, 100).await;
    }
    relaying.abort();
    let _ = relaying.await;
}

#[tokio::test]
async fn connections_go_back_to_tcp_where_udp_passes_only_a_handshake() {
    let quic = Default::default();
    let redial = async {
        loop {
            let mut ends = connect(1400, &quic).await;
            upgrade_through_a_relay_that_stops(&mut ends).await;
            let ([mut server, mut client], mut block) = (ends, vec![0; 20_000_000]);
            let sent = block.clone();
            if tokio::try_join!(client.1.write_all(&sent), server.0.read_exact(&mut block)).is_ok()
            {
                return server.0.read;
            }
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(60), redial).await.unwrap() >= 20_000_000);
}

#[tokio::test]
async fn a_sender_sees_that_tcp_has_stalled_though_its_peer_is_not_silent() {
    let [mut server, mut client] = connect(1400, &Default::default()).await;
    pass(&mut client, &mut server, 100_000).await;
    assert!(!client.0.has_stalled(false) && !server.0.has_stalled(true));
    // `ret #0`, which drops every packet.
    let nothing = socket2::SockFilter::new(6, 0, 0, 0);
    SockRef::from(server.0.socket()).attach_filter(&[nothing]).unwrap();
    client.1.write_all(&[0; 1400]).await.unwrap();
    let stalls = async {
        while !client.0.has_stalled(false) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), stalls).await.unwrap();
}
