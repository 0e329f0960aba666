//! One block, from whichever node gives it first.
//!
//! No node is waited for longer than one request may take. But a download that is still moving then
//! goes on beside the next, since the slow link may be the client's own.

use std::collections::BTreeSet;

use kestrel_ledger::ProvenBlock;
use tokio::{task::JoinSet, time::timeout};

use crate::{Client, Error, params::SLOW_ANSWER};

/// They end when this is dropped.
pub(crate) struct Downloads {
    height: u64,
    tasks: JoinSet<(Client, Result<ProvenBlock, Error>)>,
    urls: BTreeSet<String>,
}

impl Downloads {
    pub fn of(height: u64) -> Self {
        Self { height, tasks: JoinSet::new(), urls: BTreeSet::new() }
    }

    /// Asks `node`, unless it is still answering. Returns the first download that ends, with its node.
    pub async fn next(&mut self, node: &Client) -> (Client, Result<ProvenBlock, Error>) {
        if self.urls.insert(node.url().into()) {
            let (node, height) = (node.clone(), self.height);
            self.tasks.spawn(async move {
                let result = node.download(height).await;
                (node, result)
            });
        }
        // A little longer, so that the download from a silent node has ended.
        match timeout(node.timeout + SLOW_ANSWER, self.tasks.join_next()).await {
            Ok(ended) => {
                let ended = ended.expect("one has begun").expect("a download does not panic");
                self.urls.remove(ended.0.url());
                ended
            }
            Err(elapsed) => (node.clone(), Err(Error::too_slow(elapsed))),
        }
    }

    pub fn is_under_way(&self) -> bool {
        !self.urls.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kestrel_ledger::{Block, FinalProof, Tip, Wire, testing::Committee};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::sleep,
    };

    use super::*;
    use crate::{ApiError, ErrorCode, Nodes, VerifyingClient};

    const TIMEOUT: Duration = Duration::from_secs(5);

    /// Gives each of `replies` in turn, and then the last again. Each is a body, and how many of its
    /// last bytes come a second apart. An empty one is a refusal that may pass, and JSON another.
    async fn node(replies: Vec<(Vec<u8>, usize)>) -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let again = std::iter::repeat(replies.last().unwrap().clone());
        tokio::spawn(async move {
            for (body, slow) in replies.into_iter().chain(again) {
                let (mut stream, _) = listener.accept().await.unwrap();
                tokio::spawn(async move {
                    let is_refusal = body.is_empty() || body.starts_with(b"{\"code\"");
                    let (status, length) = (if is_refusal { 503 } else { 200 }, body.len());
                    let head = format!(
                        "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {length}\r\n\r\n"
                    );
                    let _request_bytes = stream.read(&mut [0; 4096]).await?;
                    stream.write_all(&[head.as_bytes(), &body[..length - slow]].concat()).await?;
                    for byte in &body[length - slow..] {
                        sleep(Duration::from_secs(1)).await;
                        stream.write_all(&[*byte]).await?;
                    }
                    stream.shutdown().await
                });
            }
        });
        Client::new(&url).unwrap().with_timeout(TIMEOUT)
    }

    fn chain_and_first_block() -> (Committee, Vec<u8>) {
        let mut chain = Committee::new(4, 4, kestrel_trie::Hash([0; 32]));
        let Tip { block, certificate, .. } = chain.step();
        let proof = FinalProof { headers: vec![block.header().clone()], certificate };
        (chain, ProvenBlock { proof, block: Block::clone(&block) }.to_bytes())
    }

    #[tokio::test]
    async fn a_block_that_takes_longer_than_a_request_may_is_still_downloaded() {
        let (chain, block) = chain_and_first_block();
        let dead = Client::new("http://127.0.0.1:1").unwrap();
        let nodes = Nodes::new([node(vec![(block, 12)]).await, dead]).unwrap();
        // Its time is up before the first attempt is.
        let mut client =
            VerifyingClient::new(nodes, chain.genesis()).with_retry_timeout(TIMEOUT / 2);
        client.unpolled_block(1).await.unwrap();
    }

    #[tokio::test]
    async fn timeouts_may_be_endless() {
        let (chain, block) = chain_and_first_block();
        let node = node(vec![(block, 0)]).await.with_timeout(Duration::MAX);
        let mut client =
            VerifyingClient::new(node, chain.genesis()).with_retry_timeout(Duration::MAX);
        client.unpolled_block(1).await.unwrap();
    }

    #[tokio::test]
    async fn a_pruned_node_behind_a_url_does_not_rule_out_the_others_behind_it() {
        let (chain, block) = chain_and_first_block();
        let gone = (serde_json::to_vec(&ApiError::new(ErrorCode::Gone, "dropped")).unwrap(), 0);
        let client = async |replies| {
            VerifyingClient::new(node(replies).await.with_timeout(100 * TIMEOUT), chain.genesis())
        };
        let mixed = [vec![gone.clone(); 20], vec![(block, 0)]].concat();
        client(mixed).await.unpolled_block(1).await.unwrap();
        let refusal = client(vec![gone]).await.unpolled_block(1).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::Gone));
    }

    /// The liar's download would last until the client cuts it off, and the call would then fail.
    #[tokio::test]
    async fn a_node_that_drips_does_not_keep_another_from_being_asked_again() {
        let (chain, block) = chain_and_first_block();
        let liar = node(vec![(vec![0; 16 << 20], 1000)]).await;
        let honest = node(vec![(Vec::new(), 0), (Vec::new(), 0), (block, 0)]).await;
        let mut client = VerifyingClient::new(Nodes::new([liar, honest]).unwrap(), chain.genesis());
        timeout(crate::params::MAX_DOWNLOAD / 2, client.unpolled_block(1)).await.unwrap().unwrap();
    }
}
