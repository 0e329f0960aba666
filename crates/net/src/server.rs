//! The answering side: accepts connections and runs each call in a task of its own.

use std::{collections::HashMap, future::poll_fn, sync::Arc, time::Duration};

use bytes::Bytes;
use h2::{RecvStream, server::SendResponse};
use http::{HeaderMap, Request, Response, StatusCode};
use parking_lot::{Mutex, RwLock};
use tokio::{
    net::TcpListener,
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    CallError, Caller, Service, ServiceId,
    admission::{Admission, ConnectionId, Limits},
    allowance::Allowance,
    inbound::{self, Rationed, Visitor},
    origin::Origin,
    ration::Rations,
    socket::{Activity, Counters, Metered},
    wire::{self, Identity},
};

/// Callers ping several times as often, so a connection this quiet is dead.
const SILENCE: Duration = Duration::from_secs(20);
/// What a call costs beside its messages, so that idle calls count against the limits too.
const CALL_OVERHEAD: usize = 4 << 10;
/// In the units of a ration.
const CONNECTION_COST: u32 = 2;
const PASS_COST: u32 = 2;

type Services = HashMap<&'static str, (ServiceId, Arc<dyn Service>)>;

pub(crate) struct Server {
    identity: Arc<Identity>,
    counters: Arc<Counters>,
    services: RwLock<Services>,
    admission: Mutex<Admission<DropGuard>>,
    rations: Arc<Rations>,
    pub(crate) allowance: Mutex<Allowance>,
}

impl Server {
    pub(crate) fn new(identity: Arc<Identity>, counters: Arc<Counters>) -> Self {
        let admission = Mutex::new(Admission::new(Limits::default()));
        let rations = Arc::new(inbound::rations());
        let allowance = Mutex::new(Allowance::new());
        Self { identity, counters, services: RwLock::default(), admission, rations, allowance }
    }

    pub(crate) fn register(&self, id: ServiceId, service: Arc<dyn Service>) {
        self.services.write().insert(id.name, (id, service));
    }

    /// Serves until `closed`, then lets go of the services, which often hold the network.
    pub(crate) async fn run(self: Arc<Self>, listener: TcpListener, closed: CancellationToken) {
        while let Some(accepted) = closed.run_until_cancelled(listener.accept()).await {
            let Ok((stream, from)) = accepted else {
                // Most likely out of file descriptors, which closing connections will give back.
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            let visitor = Arc::new(Visitor::new(from.ip(), self.rations.clone()));
            let origin = visitor.origin();
            if self.rations.of(origin).is_shut_out(origin) {
                continue;
            }
            visitor.spend(CONNECTION_COST);
            let evicted = closed.child_token();
            let id = self.admission.lock().open(origin, evicted.clone().drop_guard());
            let (stream, activity) = Metered::new(stream, self.counters.clone());
            let (server, stream) = (self.clone(), Rationed::new(stream, visitor.clone()));
            tokio::spawn(async move {
                tokio::select! {
                    _ = server.serve(stream, id, visitor) => {}
                    () = silence(&activity) => {}
                    () = evicted.cancelled() => {}
                }
                server.admission.lock().close(id);
            });
        }
        self.services.write().clear();
    }

    async fn serve(
        self: &Arc<Self>,
        stream: Rationed,
        id: ConnectionId,
        visitor: Arc<Visitor>,
    ) -> Result<(), h2::Error> {
        let mut connection = h2::server::Builder::new()
            .initial_window_size(ServiceId::MAX_REQUEST as u32)
            .initial_connection_window_size(2 * ServiceId::MAX_REQUEST as u32)
            .max_frame_size(wire::REQUEST_FRAME_SIZE)
            .max_header_list_size(wire::MAX_HEADER_BYTES)
            .max_concurrent_streams(wire::MAX_STREAMS)
            .max_concurrent_reset_streams(wire::MAX_RESETS)
            .max_pending_accept_reset_streams(wire::MAX_RESETS)
            .handshake(stream)
            .await?;
        while let Some(call) = connection.accept().await {
            let (request, respond) = call?;
            self.recognize(id, &visitor, request.headers());
            visitor.spend(1);
            let charge = Charge { server: self.clone(), id, bytes: 0 };
            tokio::spawn(self.clone().answer(visitor.clone(), request, respond, charge));
        }
        Ok(())
    }

    /// Settles anew for each call whether it is a validator's, since the set changes.
    fn recognize(&self, id: ConnectionId, visitor: &Visitor, headers: &HeaderMap) {
        let passes = self.identity.passes.read();
        if let Some(pass) = headers.get(wire::PASS_HEADER) {
            visitor.key.get_or_init(|| {
                visitor.spend(PASS_COST);
                passes.signer_of(pass)
            });
        }
        let Some(key) = visitor.key.get() else { return };
        let stranger = Origin::stranger(visitor.ip);
        let origin = key.filter(|key| passes.is_validator(key)).map_or(stranger, Origin::Validator);
        if std::mem::replace(&mut *visitor.origin.lock(), origin) != origin {
            self.admission.lock().assign(id, origin);
        }
    }

    async fn answer(
        self: Arc<Self>,
        visitor: Arc<Visitor>,
        request: Request<RecvStream>,
        mut respond: SendResponse<Bytes>,
        charge: Charge,
    ) {
        let outcome = tokio::select! {
            biased;
            _ = poll_fn(|cx| respond.poll_reset(cx)) => return,
            outcome = self.dispatch(&visitor, request, charge) => outcome,
        };
        let mut head = Response::new(());
        if outcome == Err(CallError::WrongVersion) {
            head.headers_mut().insert(wire::VERSION_HEADER, self.identity.greeting());
        }
        let (status, body) = match outcome {
            Ok(reply) => (StatusCode::OK, reply),
            Err(error) => (wire::status_of(error), Bytes::new()),
        };
        *head.status_mut() = status;
        // An error here means that the caller has gone.
        let _ = respond.send_response(head, false).and_then(|mut out| out.send_data(body, true));
    }

    async fn dispatch(
        &self,
        visitor: &Visitor,
        request: Request<RecvStream>,
        mut charge: Charge,
    ) -> Result<Bytes, CallError> {
        let (instance, lane) = self.identity.admit(request.headers()).inspect_err(|error| {
            if *error == CallError::WrongVersion {
                self.identity.report_mismatch(&visitor.ip, request.headers());
            }
        })?;
        let name = request.uri().path().trim_start_matches('/');
        let (id, service) = self.services.read().get(name).cloned().ok_or(CallError::NoService)?;
        visitor.spend(id.cost);
        charge.add(CALL_OVERHEAD)?;
        let body = wire::read_body(request.into_body(), id.max_request, |n| charge.add(n)).await?;
        let validator = match visitor.origin() {
            Origin::Validator(key) => Some(key),
            Origin::Stranger(_) => None,
        };
        let caller = Caller { ip: visitor.ip, instance, validator };
        let reply = service.handle(caller, lane, body).await;
        self.allowance.lock().sent(caller, lane, reply.len(), Instant::now());
        charge.add(reply.len())?;
        Ok(Bytes::from_owner(Unsent { reply, _charge: charge }))
    }
}

async fn silence(activity: &Activity) {
    while activity.last_either().elapsed() < SILENCE {
        sleep_until(activity.last_either() + SILENCE).await;
    }
}

/// The bytes that one call holds, given back on drop.
struct Charge {
    server: Arc<Server>,
    id: ConnectionId,
    bytes: usize,
}

impl Charge {
    fn add(&mut self, bytes: usize) -> Result<(), CallError> {
        if !self.server.admission.lock().charge(self.id, bytes) {
            return Err(CallError::Busy);
        }
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.server.admission.lock().release(self.id, self.bytes);
    }
}

/// A reply that stays charged until its last byte is written, however slowly the caller reads.
struct Unsent {
    reply: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}
