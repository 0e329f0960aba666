//! Several nodes, and which of them to ask next.
//!
//! A client stays with one node until that fails, lies or is slow. The node then goes behind the
//! others, for longer the more time it has wasted. It is never given up: before a call fails, every
//! node has been asked.

use std::{fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, ErrorCode, ErrorKind,
    params::{
        FOLLOW_UP_TRIES, LONGEST_TIMEOUT, MAX_BACKOFF, MIN_BACKOFF, PATIENCE, PENALTY,
        PENALTY_FACTOR, SHORT_PENALTY, SLOW_ANSWER,
    },
};

type Observer = dyn Fn(&str, &Error) + Send + Sync;

/// The nodes that a [`crate::VerifyingClient`] may ask. Clones share what is learnt about them.
#[derive(Clone)]
pub struct Nodes {
    clients: Arc<[Client]>,
    /// When each node's penalty ends. The one whose ends first is asked first.
    penalties: Arc<Mutex<Vec<Instant>>>,
    observer: Option<Arc<Observer>>,
}

impl Nodes {
    /// The nodes, in the order in which they are first tried.
    pub fn new(clients: impl IntoIterator<Item = Client>) -> Result<Self, Error> {
        let clients: Arc<[Client]> = clients.into_iter().collect();
        if clients.is_empty() {
            return Err(Error::NoNodes);
        }
        let penalties = Arc::new(Mutex::new(vec![Instant::now(); clients.len()]));
        Ok(Self { clients, penalties, observer: None })
    }

    /// Calls `observer` with a node's URL whenever that node lies or fails, even if another then
    /// answers. A node that only lacks the answer as yet is not reported.
    pub fn on_fault(self, observer: impl Fn(&str, &Error) + Send + Sync + 'static) -> Self {
        Self { observer: Some(Arc::new(observer)), ..self }
    }

    /// Makes a request of one node after another, and returns the first success, unverified.
    /// Retryable failures are tried again for as long as `retry_timeout`.
    pub async fn ask<T, F: Future<Output = Result<T, Error>>>(
        &self,
        retry_timeout: Duration,
        mut request: impl FnMut(Client) -> F,
    ) -> Result<T, Error> {
        let mut call = self.call(retry_timeout);
        loop {
            let result = request(call.next_node().await).await;
            if let Some(result) = call.conclude(result) {
                return result;
            }
        }
    }

    /// All of the nodes, for what one node's word or silence must not decide.
    pub fn all(&self) -> &[Client] {
        &self.clients
    }

    /// The node at this place in the list, counting round and round.
    pub(crate) fn nth(&self, place: usize) -> Client {
        self.clients[place % self.clients.len()].clone()
    }

    /// The node that a call would begin with.
    pub(crate) fn best(&self) -> Client {
        self.nth(self.first_among(|_, _| true).unwrap_or(0))
    }

    pub(crate) fn call(&self, retry_timeout: Duration) -> Call {
        let (now, standings) = (Instant::now(), vec![Standing::Unasked; self.clients.len()]);
        let retry_timeout = retry_timeout.min(LONGEST_TIMEOUT);
        let (nodes, deadline) = (self.clone(), now + retry_timeout);
        Call {
            nodes,
            opened: now,
            retry_timeout,
            deadline,
            standings,
            bulks: self.clients.iter().map(|it| it.portions.bulk()).collect(),
            pause: MIN_BACKOFF,
            node: 0,
            began: now,
            lie: None,
        }
    }

    pub(crate) fn blame(&self, node: &Client, error: &Error) {
        self.observer.iter().for_each(|observer| observer(node.url(), error));
    }

    /// Fails once a walk through handovers or headers, begun now at `node`, is to let the other nodes have
    /// a turn. Each of its steps may be true, and yet small and late.
    pub(crate) fn turn(&self, node: &Client) -> impl Fn() -> Result<(), Error> + use<> {
        let (end, is_alone) = (Instant::now() + node.timeout / 2, self.clients.len() == 1);
        move || (is_alone || Instant::now() < end).then_some(()).ok_or(Error::Unfinished)
    }

    fn first_among(&self, is_eligible: impl Fn(usize, Instant) -> bool) -> Option<usize> {
        let penalties = self.penalties.lock();
        (0..penalties.len())
            .filter(|node| is_eligible(*node, penalties[*node]))
            .min_by_key(|node| penalties[*node])
    }
}

impl From<Client> for Nodes {
    fn from(client: Client) -> Self {
        Self::new([client]).expect("the list has a node")
    }
}

impl fmt::Debug for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.clients.iter().map(Client::url)).finish()
    }
}

/// Repeats a request that is refused for now, and without which an earlier answer is of no use. If the call
/// began again, a balancer that takes turns might give it to the same node each time.
pub async fn insist<T, F: Future<Output = Result<T, Error>>>(
    request: impl Fn() -> F,
) -> Result<T, Error> {
    for _ in 1..FOLLOW_UP_TRIES {
        match request().await {
            Err(Error::Api(refusal)) if refusal.retryable => {}
            result => return result,
        }
    }
    request().await
}

/// One question, put to one node after another.
pub(crate) struct Call {
    nodes: Nodes,
    opened: Instant,
    retry_timeout: Duration,
    deadline: Instant,
    standings: Vec<Standing>,
    /// The least that each node's portions have been during this call.
    bulks: Vec<usize>,
    pause: Duration,
    /// The node that is being asked, and since when.
    node: usize,
    began: Instant,
    lie: Option<Error>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Unasked,
    /// It may yet answer, but not before a pause.
    JustAsked,
    /// It may yet answer.
    Asked,
    /// To ask it again is of no use.
    Out,
}

impl Call {
    /// The node to ask now. Pass its result to [`Self::conclude`].
    pub async fn next_node(&mut self) -> Client {
        let (is_overdue, soon) = (self.is_overdue(), Instant::now() + SHORT_PENALTY);
        let is_impatient = self.opened.elapsed() > PATIENCE;
        let is_due = |node: usize, penalty| match self.standings[node] {
            Standing::Unasked => is_overdue || is_impatient || penalty < soon,
            Standing::Asked => !is_overdue && penalty < soon,
            Standing::JustAsked | Standing::Out => false,
        };
        let any = || self.nodes.first_among(|node, _| self.standings[node] != Standing::Out);
        let node = self.nodes.first_among(is_due).or_else(any);
        self.node = node.expect("a call with no node left has ended");
        if self.standings[self.node] == Standing::JustAsked {
            sleep(self.pause).await;
            self.pause = (self.pause * 2).min(MAX_BACKOFF);
            let paused = self.standings.iter_mut().filter(|it| **it == Standing::JustAsked);
            paused.for_each(|standing| *standing = Standing::Asked);
        }
        self.began = Instant::now();
        self.nodes.nth(self.node)
    }

    /// The call's result, or `None` if another attempt is due.
    pub fn conclude<T>(&mut self, result: Result<T, Error>) -> Option<Result<T, Error>> {
        let took = self.began.elapsed();
        let is_out = result.as_ref().is_err_and(|error| !error.is_retryable());
        if result.is_err() || took > SLOW_ANSWER {
            let penalty = match result {
                // It is true, and this machine's clock may be what is wrong.
                Err(Error::Old { .. }) => SHORT_PENALTY / 2,
                _ if is_out => PENALTY,
                _ => Duration::ZERO,
            };
            let until = Instant::now() + penalty.max(took * PENALTY_FACTOR);
            self.nodes.penalties.lock()[self.node] = until;
        } else {
            // It may be the only one left, and must not wait out an old penalty in every call.
            let penalty = &mut self.nodes.penalties.lock()[self.node];
            *penalty = self.began.min(*penalty);
        }
        let Err(error) = result else { return Some(result) };
        self.standings[self.node] = if is_out { Standing::Out } else { Standing::JustAsked };
        let node = &self.nodes.clients[self.node];
        let (is_unfinished, bulk) = (matches!(error, Error::Unfinished), node.portions.bulk());
        // The next attempt has less to do, so it is no mere retry.
        if is_unfinished || bulk < self.bulks[self.node] {
            self.bulks[self.node] = bulk.min(self.bulks[self.node]);
            self.deadline = self.deadline.max(Instant::now() + self.retry_timeout);
        }
        if is_unfinished {
            return None;
        }
        // Whether an answer is old is known only once other nodes have given theirs.
        if !matches!(error, Error::Old { .. }) && error.code() != Some(ErrorCode::NotYetAvailable) {
            self.nodes.blame(node, &error);
        }
        if self.standings.iter().all(|standing| *standing == Standing::Out) {
            return Some(Err(self.lie.take().unwrap_or(error)));
        }
        if self.is_overdue() && !self.standings.contains(&Standing::Unasked) {
            // Some node may yet answer, so one node's refusal for good is not the call's.
            let waited = || crate::ApiError::not_yet("no node has the answer yet").into();
            return Some(Err(if is_out { waited() } else { error }));
        }
        if error.kind() == ErrorKind::Lie {
            self.lie = Some(error);
        }
        None
    }

    /// Goes on for `retry_timeout` from now.
    pub fn extend(&mut self, retry_timeout: Duration) {
        self.deadline = Instant::now() + retry_timeout.min(LONGEST_TIMEOUT);
    }

    /// From now on, only the nodes that have not been asked are.
    pub fn end_after_this_round(&mut self) {
        (self.deadline, self.retry_timeout) = (Instant::now(), Duration::ZERO);
    }

    fn is_overdue(&self) -> bool {
        Instant::now() >= self.deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ApiError, VerifyError};

    const RETRY_TIMEOUT: Duration = Duration::from_secs(15);

    /// Each node does what its name says.
    fn nodes(names: &[&str]) -> Nodes {
        Nodes::new(names.iter().map(|name| Client::new(&format!("http://{name}")).unwrap()))
            .unwrap()
    }

    async fn ask(nodes: &Nodes) -> Result<String, Error> {
        let answer = async |node: Client| {
            let name = node.url().trim_start_matches("http://");
            let seconds = match name {
                "hung" | "slow" => 10,
                "waiting" => 1,
                _ => 0,
            };
            sleep(Duration::from_secs(seconds)).await;
            match name {
                "liar" => Err(VerifyError::Contradiction.into()),
                "pruned" => Err(ApiError::new(ErrorCode::Gone, "gone").into()),
                "hung" | "behind" => Err(ApiError::not_yet("later").into()),
                name => Ok(name.to_owned()),
            }
        };
        nodes.ask(RETRY_TIMEOUT, answer).await
    }

    #[tokio::test(start_paused = true)]
    async fn one_honest_node_is_found_however_long_the_others_take_and_is_kept() {
        let nodes = nodes(&["hung", "liar", "hung", "pruned", "hung", "behind", "honest"]);
        assert_eq!(ask(&nodes).await.unwrap(), "honest");
        let began = Instant::now();
        assert_eq!(ask(&nodes).await.unwrap(), "honest");
        assert_eq!(began.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_once_hung_is_kept_when_only_it_answers() {
        let nodes = nodes(&["behind", "honest"]);
        nodes.penalties.lock()[1] += 80 * Duration::from_secs(1);
        assert_eq!(ask(&nodes).await.unwrap(), "honest");
        let began = Instant::now();
        assert_eq!(ask(&nodes).await.unwrap(), "honest");
        assert_eq!(began.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_down_does_not_keep_a_call_from_one_that_has_failed_before() {
        let gone = ApiError::new(ErrorCode::Gone, "gone").into();
        for (error, seconds) in [(Error::Old { seconds: 60 }, 0), (gone, PATIENCE.as_secs())] {
            let nodes = nodes(&["honest", "behind"]);
            let mut call = nodes.call(RETRY_TIMEOUT);
            call.next_node().await;
            call.conclude::<()>(Err(error));
            let began = Instant::now();
            assert_eq!(ask(&nodes).await.unwrap(), "honest");
            assert_eq!(began.elapsed().as_secs(), seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_right_but_slow_is_left() {
        let nodes = nodes(&["slow", "honest"]);
        assert_eq!([ask(&nodes).await.unwrap(), ask(&nodes).await.unwrap()], ["slow", "honest"]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_refuses_at_once_holds_up_none_that_takes_a_second() {
        let (nodes, began) = (nodes(&["behind", "waiting"]), Instant::now());
        for _ in 0..5 {
            assert_eq!(ask(&nodes).await.unwrap(), "waiting");
        }
        assert_eq!(began.elapsed().as_secs(), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_fails_for_good_only_if_every_node_has() {
        assert_eq!(ask(&nodes(&["liar", "pruned"])).await.unwrap_err().kind(), ErrorKind::Lie);
        for names in [&["behind", "liar"][..], &["hung", "hung", "pruned"]] {
            assert!(ask(&nodes(names)).await.unwrap_err().is_retryable(), "{names:?}");
        }
    }
}
