//! `kestrel transfer`. Only a success is proven. "Not final" is the word of a node that has searched up to the
//! height of a poll. All else is [`Unknown`].

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail};
use futures::future::select_ok;
use kestrel_client::{
    ApiError, Client, DropReason, Error, ErrorCode, FinalTransfer, Heights, TransferFate,
    VerifyError, VerifyingClient,
};
use kestrel_ledger::{Genesis, Transfer, TransferId};
use serde_json::json;
use tokio::time::timeout;

use crate::{
    params::{CLAIM_TIMEOUT, LOOKUP_TIMEOUT},
    remote::Remote,
};

#[derive(clap::Args)]
pub struct Args {
    /// The id that `kestrel send` printed. Equal plain payments with one nonce share an id
    id: TransferId,
    /// Look in this block, which may be older than those that the node indexes
    #[arg(long, value_name = "H")]
    height: Option<u64>,
    // It finds a transfer on a chain that has halted or ended. The gain was not measured. It is off because
    // an ended chain's last blocks may be void. Turn it on to look into an outage, and never to decide a
    // payment. See journal/clients/poll-rule.md.
    /// Take a block without a poll that shows the chain to be alive
    #[arg(long)]
    stale: bool,
    // It gives output that a program can parse. The gain was not measured. It is off because people
    // read the plain form more easily. Turn it on in scripts. See journal/operating/operating.md.
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

/// Marks a failure that says nothing about the transfer. It has an exit code of its own.
#[derive(Debug, thiserror::Error)]
#[error("it is unknown whether the transfer is final")]
pub struct Unknown;

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut client =
            self.remote.verifying_client().context(Unknown)?.with_retry_timeout(LOOKUP_TIMEOUT);
        if self.stale {
            client = client.accept_stale();
        }
        self.remote.connect(Some(client.trust().genesis())).await.context(Unknown)?;
        let found = look_up(&mut client, self.id, self.height).await?;
        self.print(found).context(Unknown)
    }

    fn print(&self, Found { height, record, parts }: Found) -> Result<()> {
        if self.json {
            say!("{}", json!({ "height": height, "transfer": record, "payments": parts }));
            return Ok(());
        }
        for FinalTransfer { from, to, amount, nonce, reference, .. } in parts {
            let reference = reference.map(|it| format!("for      {it}\n")).unwrap_or_default();
            say!("from     {from}\nto       {to}\namount   {amount}\n{reference}nonce    {nonce}");
        }
        say!("final at {height} (verified)");
        Ok(())
    }
}

/// What a verified block holds under an id.
pub struct Found {
    pub height: u64,
    /// A transfer, or the first seal of a bundle.
    record: Transfer,
    /// That transfer, or those of that bundle.
    pub parts: Vec<FinalTransfer>,
}

/// In the block at `height`, or else wherever a node says.
pub async fn look_up(
    client: &mut VerifyingClient,
    id: TransferId,
    height: Option<u64>,
) -> Result<Found> {
    let Some(height) = height else { return search(client, id).await };
    find(client, height, id)
        .await
        .context(Unknown)?
        .with_context(|| format!("it is not in block {height}"))
}

async fn find(
    client: &mut VerifyingClient,
    height: u64,
    id: TransferId,
) -> Result<Option<Found>, Error> {
    let (block, fees) = (client.linked_block(height).await?, client.trust().genesis().fees());
    let found = |place| Found {
        height,
        record: block.records()[place],
        parts: FinalTransfer::named_at(&block, fees, place),
    };
    Ok(block
        .records()
        .iter()
        .position(|it| it.id() == id)
        .map(found)
        .filter(|it| !it.parts.is_empty()))
}

/// Asks each node until one names a block that does hold the transfer.
async fn search(client: &mut VerifyingClient, id: TransferId) -> Result<Found> {
    let (polled, client) = (client.poll().await.context(Unknown)?, &*client);
    let prove = async |height| {
        let found = find(&mut client.clone(), height, id).await?;
        Ok::<_, Error>(found.ok_or(VerifyError::Contradiction)?)
    };
    let genesis = client.trust().genesis();
    let (prove, slow, denial) = (&prove, &RefCell::new(BTreeSet::new()), &RefCell::new(None));
    let ask = |node: Client| async move {
        let (fate, as_of) = fate(&node, id, polled).await;
        if let Ok(TransferFate::Final { height }) = fate {
            if !slow.borrow().contains(&height)
                && let Ok(proven) = timeout(CLAIM_TIMEOUT, prove(height)).await
            {
                if proven.is_err() {
                    check_chain(&node, genesis).await?;
                }
                return proven;
            }
            slow.borrow_mut().insert(height);
        }
        if let Some(height) = as_of
            && let Some(why) = why_not_final(&node, id, &fate, genesis).await
        {
            check_chain(&node, genesis).await?;
            denial.replace(Some(format!("not final at height {height}: {why}")));
        }
        let why = match fate? {
            TransferFate::Final { height } => format!("block {height} comes slowly"),
            TransferFate::Pending | TransferFate::Parked => "the node holds it".into(),
            TransferFate::Dropped { reason, .. } => format!("the node gave it up ({reason:?})"),
        };
        Err(ApiError::new(ErrorCode::NotFound, why).into())
    };
    let found = client.nodes().ask(LOOKUP_TIMEOUT, ask).await;
    if found.is_err() && !slow.borrow().is_empty() {
        // The slow link may be this machine's own.
        let proofs = slow.take().into_iter().map(|height| Box::pin(prove(height)));
        return Ok(select_ok(proofs).await.context(Unknown)?.0);
    }
    match (found, denial.take()) {
        // A node that may yet answer could be the only honest one.
        (Err(error), Some(denial)) if !error.is_retryable() => bail!(denial),
        (found, _) => found.context(Unknown),
    }
}

/// A node that has missed a refounding is no liar, and its word says nothing of this chain.
async fn check_chain(node: &Client, genesis: &Genesis) -> Result<(), Error> {
    let theirs = node.status().await.ok().and_then(|it| it.chain_id);
    theirs.filter(|it| it != genesis.chain_id()).map_or(Ok(()), |it| Err(Error::OtherChain(it)))
}

/// A node's word, and the polled height if the node has searched up to that. Behind a load balancer, the poll may
/// have come through another node.
async fn fate(
    node: &Client,
    id: TransferId,
    polled: Option<u64>,
) -> (Result<TransferFate, Error>, Option<u64>) {
    if let Some(height) = polled {
        let fate = node.past(ErrorCode::NotFound, || node.transfer_as_of(&id, height)).await;
        // A node of `728ee5cb` takes no height.
        if !fate.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::Malformed)) {
            return (fate, polled);
        }
    }
    (node.past(ErrorCode::NotFound, || node.transfer(&id)).await, None)
}

/// `None` unless the node's word rules out every block up to its newest, and those of earlier chains. Its index has
/// only the newest blocks, and it takes an older transfer that is sent again for a new one.
async fn why_not_final(
    node: &Client,
    id: TransferId,
    fate: &Result<TransferFate, Error>,
    genesis: &Genesis,
) -> Option<String> {
    let is_whole = |searched: &[Heights]| {
        genesis.ancestors().is_empty() && searched.first().is_none_or(|it| it.from <= 1)
    };
    match fate {
        // It says what a transfer lacks only if the sender's account shows its nonce unused.
        Ok(TransferFate::Pending | TransferFate::Parked) if genesis.has_every_account() => {
            let report = node.transfer_report(&id, Duration::ZERO).await.ok()?;
            report.waits_for.map(|_| "it cannot apply to its sender's account".into())
        }
        Ok(TransferFate::Dropped { reason, searched }) => {
            let is_proof = match reason {
                DropReason::Conflict => genesis.has_every_account(),
                DropReason::StaleNonce => false,
                _ => is_whole(searched),
            };
            is_proof.then(|| format!("the node gave it up ({reason:?})"))
        }
        Err(Error::Api(ApiError {
            code: ErrorCode::NotFound, searched: Some(searched), ..
        })) => is_whole(searched)
            .then(|| "it is in no final block, and the node does not hold it".into()),
        _ => None,
    }
}
