//! The replicas, the network, an atomic controller and two clients, as one state of the model.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use stripefs_layout::{BootTime, ClientId, Epoch, Generation, Sequence, Timestamp};
use stripefs_protocol::history::WriteId;
use stripefs_protocol::object::{DiskTrust, Member, ObjectConfiguration, ObjectIdentity, PriorWriteSet};
use stripefs_protocol::peer::{PeerBody, PeerMessage};
use stripefs_protocol::storage::{Configure, Operation, ServerClock};
use stripefs_replication::{
    Conditions, Defect, MutationRequest, Output, Record, Reply, Request, RequestKind,
};

use crate::node::{Node, NodeIndex, Token, create_payload, get_location};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    StaleRead,
    AcknowledgedBeforeDurable,
    AppliedTwice,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct System {
    pub nodes: Vec<Arc<Node>>,
    /// In a canonical order. A message that is never delivered is a lost one.
    pub network: Vec<Arc<PeerMessage>>,
    pub counter: Epoch,
    pub configuration: Arc<ObjectConfiguration>,
    pub step_count: usize,
    /// The epoch in which the migration's destination was found complete.
    pub ready_epoch: Option<Epoch>,
    pub is_activated: bool,
    /// The writer writes 1, 2, 3 and so on, each after the previous one was acknowledged.
    pub acknowledged_value: u8,
    pub attempt_count: u8,
    /// The lowest value that the pending read may return.
    pub read_floor: Option<u8>,
    /// The committed sequence and the value that the pending read saw on arrival, if its replica was complete.
    early_snapshot: Option<(Sequence, u8)>,
    pub read_count: u8,
    pub last_read_value: u8,
    pub crash_count: u8,
    pub violation: Option<Violation>,
}

impl System {
    /// Returns an active object on nodes 0 and 1, with the value 1 acknowledged.
    pub fn new(node_count: usize, defect: Option<Defect>) -> Self {
        let configuration = ObjectConfiguration {
            identity: ObjectIdentity::default(),
            epoch: Epoch(0),
            write_set: Vec::new(),
            prior_write_sets: Vec::new(),
        };
        let mut system = Self {
            nodes: (0..node_count).map(|index| Arc::new(Node::new(index, defect))).collect(),
            network: Vec::new(),
            counter: Epoch(0),
            configuration: Arc::new(configuration),
            step_count: 0,
            ready_epoch: None,
            is_activated: false,
            acknowledged_value: 0,
            attempt_count: 0,
            read_floor: None,
            early_snapshot: None,
            read_count: 0,
            last_read_value: 0,
            crash_count: 0,
            violation: None,
        };
        system.reconfigure_object(&[0, 1]);
        system.send_write(0);
        while system.acknowledged_value == 0 || !system.network.is_empty() {
            (0..node_count).for_each(|index| system.update_node(index, Node::flush_record));
            if !system.network.is_empty() {
                system.deliver_message(0);
            }
        }
        Self { attempt_count: 0, violation: None, ..system }
    }

    pub fn reconfigure_object(&mut self, write_set: &[NodeIndex]) {
        self.counter = self.counter.get_next();
        let configuration = Arc::make_mut(&mut self.configuration);
        if std::mem::take(&mut self.is_activated) {
            configuration.prior_write_sets.clear();
        }
        let write_set: Vec<_> =
            write_set.iter().map(|index| Member { location: get_location(*index), is_new: false }).collect();
        let epoch = std::mem::replace(&mut configuration.epoch, self.counter);
        let members = std::mem::replace(&mut configuration.write_set, write_set);
        configuration.prior_write_sets.extend((!members.is_empty()).then_some(PriorWriteSet {
            epoch,
            trust: vec![DiskTrust::Full; members.len()],
            is_read_only: false,
            members,
        }));
        let configure = Configure {
            configuration: configuration.clone(),
            generation_changes: Vec::new(),
            backing: None,
            groups: Vec::new(),
            is_provisional: false,
            is_history_unsaved: false,
            max_history_bytes: 0,
            is_read_only: false,
            saved_history: None,
            is_frozen: false,
            label: Default::default(),
            last_epoch: Epoch::default(),
        };
        let (primary, token) =
            (configuration.write_set[0].location.replica.0, Token::Configure(self.counter));
        self.update_node(primary as usize, |node| {
            node.replica.handle_configure(Conditions::default(), token, configure)
        });
    }

    /// Restarts a node, which takes a new registration. `rolls_back` empties its disk as well.
    pub fn restart_node(&mut self, index: NodeIndex, rolls_back: bool) {
        self.counter = self.counter.get_next();
        self.crash_count += 1;
        let (mut options, mut disk) = (self.nodes[index].options, self.nodes[index].durable.clone());
        options.registration = self.counter;
        if rolls_back {
            options.rollback_epoch = self.counter;
            disk = Node::new(index, None).durable;
        }
        self.nodes[index] = Arc::new(Node::start(options, disk));
        self.discard_ignored_messages();
    }

    /// Sends the first attempt of the next write, or a retry of it.
    pub fn send_write(&mut self, index: NodeIndex) {
        self.attempt_count += 1;
        let value = self.acknowledged_value + 1;
        let request = MutationRequest {
            id: WriteId { client: ClientId(1), number: value.into(), watermark: value.into() },
            deadline: ServerClock {
                registration: self.nodes[index].options.registration,
                time: BootTime(u64::MAX),
            },
            exceeds_budget: false,
            exceeds_punch_allowance: false,
            prior_sequence: None,
            modification_time: Timestamp::default(),
            operation: Operation::Write { offset: 0, data: create_payload(value) },
        };
        self.send_request(index, Token::Write(value), RequestKind::Mutate(request));
    }

    pub fn send_read(&mut self, index: NodeIndex) {
        self.read_count += 1;
        self.read_floor = Some(self.acknowledged_value.max(self.last_read_value));
        let disk = &self.nodes[index].visible;
        self.early_snapshot =
            disk.state.is_complete().then(|| (disk.state.committed.sequence, disk.get_committed_value()));
        self.send_request(index, Token::Read, RequestKind::ReadData);
    }

    fn send_request(&mut self, index: NodeIndex, token: Token, kind: RequestKind) {
        self.update_node(index, |node| {
            let request = Request {
                token,
                route_epoch: node.replica.get_state().fenced_epoch,
                generation: Generation(0),
                kind,
            };
            node.replica.handle_request(Conditions::default(), request);
        });
    }

    pub fn deliver_message(&mut self, message_index: usize) {
        let message = Arc::unwrap_or_clone(self.network.remove(message_index));
        self.update_node(message.to.replica.0 as usize, |node| {
            node.replica.handle_message(Conditions::default(), message)
        });
    }

    pub fn update_node(&mut self, index: NodeIndex, update: impl FnOnce(&mut Node)) {
        update(Arc::make_mut(&mut self.nodes[index]));
        loop {
            let node = Arc::make_mut(&mut self.nodes[index]);
            match node.replica.poll_output() {
                Some(Output::Persist(record)) => node.unflushed.push_back(record),
                Some(Output::Commit { last, .. }) => node.visible.apply_record(Record::Commit(last)),
                Some(Output::Send(message)) => self.network.push(Arc::new(message)),
                Some(Output::Reply(token, reply)) => self.handle_reply(index, token, reply.ok()),
                Some(Output::Report(..)) => {}
                // Nothing waits for a fence to be durable, so its timing adds states but no behaviour.
                None if matches!(node.unflushed.front(), Some(Record::Fence(_))) => node.flush_record(),
                None => break,
            }
        }
        self.discard_ignored_messages();
        self.network
            .sort_by_cached_key(|message| BuildHasherDefault::<DefaultHasher>::default().hash_one(message));
        self.network.dedup();
    }

    /// Removes the replies to a primary that has moved on, which it would ignore.
    fn discard_ignored_messages(&mut self) {
        self.network.retain(|message| {
            let receiver = &self.nodes[message.to.replica.0 as usize];
            matches!(message.body, PeerBody::ToMember(_))
                || message.epoch
                    >= receiver.replica.get_state().fenced_epoch.max(receiver.options.registration)
        });
    }

    fn handle_reply(&mut self, index: NodeIndex, token: Token, reply: Option<Reply>) {
        match (token, reply) {
            (Token::Write(value), Some(_)) => {
                self.acknowledged_value = self.acknowledged_value.max(value);
                let holder_count =
                    self.nodes.iter().filter(|node| node.durable.get_highest_value() >= value).count();
                let has_lost_disk = self.nodes.iter().any(|node| node.options.rollback_epoch > Epoch(0));
                if holder_count
                    < self.nodes[index].visible.state.write_set.len().min(2) - usize::from(has_lost_disk)
                {
                    self.violation = Some(Violation::AcknowledgedBeforeDurable);
                }
            }
            (Token::Read, reply) => {
                let (floor, early_snapshot) = (self.read_floor.take(), self.early_snapshot.take());
                if let Some(Reply::Readable { required, .. }) = reply {
                    // The oldest value that the driver may return is checked, and the newest bounds later reads.
                    self.last_read_value = self.nodes[index].visible.get_committed_value();
                    let early_snapshot = early_snapshot.filter(|(sequence, _)| *sequence >= required);
                    let value = early_snapshot.map_or(self.last_read_value, |(_, value)| value);
                    self.violation = self.violation.or((Some(value) < floor).then_some(Violation::StaleRead));
                }
            }
            (Token::Configure(epoch), Some(_)) => self.is_activated |= epoch == self.configuration.epoch,
            (_, None) => {}
        }
        // Write n is the nth mutation, unless an earlier one was applied twice.
        if self.nodes[index].visible.byte.is_some_and(|(sequence, value)| sequence.0 != u64::from(value)) {
            self.violation = Some(Violation::AppliedTwice);
        }
    }
}
