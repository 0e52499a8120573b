//! Mutants of the messages of a running cluster, delivered to the real handlers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use stripefs_archive::{MemoryTier, TierOpener};
use stripefs_client::*;
use stripefs_fuzz::Mutator;
use stripefs_layout::{ComponentChange, ServerId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::Frame;
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::{ArchiveAction, GetMigrations, ServerState, SetServerState};
use stripefs_rpc::{Peer, Responder, Role, Service};
use stripefs_runtime::Runtime;
use tokio::time::timeout;

use crate::fixture::*;
use crate::list_failing_seeds;

/// In virtual time. A mutant can leave a call waiting forever, for example behind a lock.
const STEP_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Subject {
    ClientRequests,
    ClientReplies,
    ServerRequests,
}

struct Injector {
    subject: Subject,
    mutator: Mutex<Mutator>,
    mutant_count: Arc<AtomicUsize>,
}

impl Injector {
    /// Returns a mutant for one in `period` frames.
    fn create_mutant(&self, subject: Subject, frame: &Frame, period: usize) -> Option<Frame> {
        let mut mutator = self.mutator.lock();
        (subject == self.subject && mutator.choose_index(period) == 0).then(|| {
            self.mutant_count.fetch_add(1, Ordering::Relaxed);
            Frame {
                header: mutator.mutate_bytes(&frame.header).into(),
                attachments: frame.attachments.clone(),
            }
        })
    }
}

/// Delivers a request's mutant before the request, and a reply's mutant in place of the reply.
struct FuzzedService(Arc<dyn Service>, Arc<Injector>);

impl Service for FuzzedService {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        let is_from_server = peer.role == Role::Server;
        let (subject, period) =
            if is_from_server { (Subject::ServerRequests, 8) } else { (Subject::ClientRequests, 2) };
        if let Some(mutant) = self.1.create_mutant(subject, &request, period) {
            self.0.clone().handle_call(peer, mutant, Responder::new(drop));
        }
        let injector = self.1.clone();
        let respond = move |reply: Frame| {
            let mutant = (!is_from_server).then(|| injector.create_mutant(Subject::ClientReplies, &reply, 6));
            responder.respond_with_frame(mutant.flatten().unwrap_or(reply));
        };
        self.0.clone().handle_call(peer, request, Responder::new(respond));
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        if let Some(mutant) = self.1.create_mutant(Subject::ServerRequests, &message, 8) {
            self.0.clone().handle_message(peer, mutant);
        }
        self.0.clone().handle_message(peer, message);
    }
}

/// Any call may fail, because a mutant can be a valid request.
async fn run_steps(steps: Vec<BoxFuture<'_, ()>>) {
    for step in steps {
        let _ = timeout(STEP_TIMEOUT, step).await;
    }
}

macro_rules! run_steps {
    ($($step:expr),* $(,)?) => { run_steps(vec![$($step.map(drop).boxed()),*]) };
}

async fn use_namespace(client: &Client, file: FileId) {
    let value = ExtendedAttributeChange::Set("value".into());
    let changes = AttributeChanges { mode: Some(0o600), uid: Some(7), ..Default::default() };
    run_steps![
        client.create_path(ROOT, "/directory", 0o755, NewFile::Directory),
        client.create_path(
            ROOT,
            "/directory/link",
            0o777,
            NewFile::SymbolicLink { target: "../file".into() }
        ),
        client.stat_path(ROOT, "/directory/link"),
        client.create_link(ROOT, file, FileId::ROOT, b"second"),
        client.rename_path(ROOT, "/second", "/directory/third", RenameMode::Replace),
        client.set_extended_attribute(ROOT, file, b"user.name", value),
        client.get_extended_attribute(ROOT, file, b"user.name"),
        client.list_extended_attributes(ROOT, file),
        client.set_attributes(ROOT, file, changes, false),
        client.set_striping(ROOT, FileId::ROOT, Some(Striping::new(UNIT, StripeCount::All))),
        client.open_path(ROOT, "/new", &OpenOptions::for_creating(0o644)),
        client.list_directory(ROOT, FileId::ROOT, true),
        client.remove_path(ROOT, "/directory/third"),
        client.get_striping(file),
        client.get_capacity(),
    ]
    .await;
}

async fn use_data(file: &File) {
    let lock = |kind| LockRequest { owner: 1, pid: 1, family: LockFamily::Fcntl, kind, range: 5..100 };
    run_steps![
        file.set_lock(lock(LockKind::Exclusive)),
        file.write_at(UNIT - 10, create_data(1, UNIT + 20)),
        file.test_lock(lock(LockKind::Shared)),
        file.set_lock(lock(LockKind::Unlock)),
        join_all((0..3).map(|_| file.append_data(create_data(2, UNIT / 2)))),
        file.punch_hole(100..UNIT + 5),
        file.allocate_range(0..5 * UNIT, true),
        file.read_at(5, 6 * UNIT as usize),
        file.seek_data(200),
        file.seek_hole(UNIT + 6),
        file.set_size(2 * UNIT + 1),
        file.get_attributes(),
    ]
    .await;
}

async fn run_workload(cluster: &Cluster, client: &Client, file: &File) {
    let (administration, id) = (client.get_administration(), file.get_id());
    let changes = vec![ComponentChange { end: u64::MAX, stripe_size: Some(2 * UNIT), stripe_count: None }];
    run_steps![administration.get_status()].await;
    use_namespace(client, id).await;
    use_data(file).await;
    run_steps![administration.start_migration(id, Placement::default(), Some(1 << 20))].await;
    use_data(file).await;
    run_steps![sleep_seconds(2), administration.start_restripe(id, changes, Placement::default(), None)]
        .await;
    use_data(file).await;
    run_steps![
        file.close(),
        administration.start_archive_action(id, ArchiveAction::Archive, None),
        administration.start_archive_action(id, ArchiveAction::Release, None),
        sleep_seconds(7),
        client.get_archive_state(id),
        client.start_restore(id, Some(1 << 20)),
        administration.call(SetServerState { servers: vec![ServerId(1)], state: ServerState::Draining }),
        administration.call(GetMigrations { ids: Vec::new(), waits: false }),
    ]
    .await;
    if let Ok(Ok(file)) = timeout(STEP_TIMEOUT, client.open_file(ROOT, id, 6)).await {
        cluster.stop_server(([127, 0, 0, 3], 1).into());
        use_data(&file).await;
    }
}

fn fuzz_messages(subject: Subject) {
    let mutant_count = Arc::new(AtomicUsize::new(0));
    let failing_seeds = list_failing_seeds(40, true, async |seed| {
        // Whatever tier a mutant names, the servers reach only this one.
        let tier = Arc::new(MemoryTier::new(Runtime::from_tokio(tokio::runtime::Handle::current())));
        let mut options = MetadataOptions::default();
        options.controller.default_tier = Some(TierLocation::Directory { path: "/tier".into() });
        let cluster = Cluster::start_with(options, |_, options| {
            options.tier_opener = TierOpener::from_tier(tier.clone())
        })
        .await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let file = open_striped(&client, 3).await;
        let injector = Arc::new(Injector {
            subject,
            mutator: Mutator::new(seed).into(),
            mutant_count: mutant_count.clone(),
        });
        cluster.replace_services(|service| Some(Arc::new(FuzzedService(service, injector.clone()))));
        run_workload(&cluster, &client, &file).await;
        if subject == Subject::ClientRequests {
            let (client, _) = cluster.start_client(WaitPolicy::Timeout);
            client
                .get_administration()
                .get_status()
                .await
                .expect("a client's request has stopped the service");
        }
        cluster.replace_services(|_| None);
    });
    let mutant_count = mutant_count.load(Ordering::Relaxed);
    println!("{mutant_count} mutants");
    assert_eq!(failing_seeds, [0; 0]);
    assert!(mutant_count > 0);
}

#[test]
fn servers_survive_mutated_requests_of_clients() {
    fuzz_messages(Subject::ClientRequests);
}

#[test]
fn servers_survive_mutated_requests_of_servers() {
    fuzz_messages(Subject::ServerRequests);
}

#[test]
fn client_survives_mutated_replies() {
    fuzz_messages(Subject::ClientReplies);
}
