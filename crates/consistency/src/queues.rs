//! Whether a queue loses messages or repeats them. Their order is not judged. Each key is a queue of its own,
//! and a value that is enqueued twice is two messages.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde_json::Value;

use crate::history::{Function, History, Operation, Type};
use crate::{Anomaly, AnomalyKind};

/// For each queue, the first invented message and the first lost one.
pub fn check_no_lost_messages(history: &History) -> Vec<Anomaly> {
    check_each(history, |queue| queue.refuse_losses())
}

/// For each queue, the first invented message and the first repeated one.
pub fn check_no_repeated_messages(history: &History) -> Vec<Anomaly> {
    check_each(history, |queue| queue.refuse_repeats())
}

fn check_each(history: &History, check: fn(&Queue<'_>) -> Result<(), Anomaly>) -> Vec<Anomaly> {
    let mut queues = BTreeMap::<String, Queue<'_>>::new();
    for operation in history.operations.iter().filter(|operation| operation.function.is_for_queue())
    {
        queues.entry(operation.key.to_string()).or_default().add(operation);
    }
    if !queues.values().flat_map(|queue| &queue.takes).any(|take| take.outcome == Type::Ok) {
        return vec![Anomaly::nothing_like(r#""dequeue", …"#)];
    }
    let of_queue = |queue: &Queue<'_>| {
        let invention = queue.refuse_inventions().err();
        let is_news = |other: &Anomaly| {
            let repeats = |first: &Anomaly| other.name.is_none() || other.place == first.place;
            !invention.as_ref().is_some_and(repeats)
        };
        let other = check(queue).err().filter(is_news);
        invention.into_iter().chain(other)
    };
    queues.values().flat_map(of_queue).collect()
}

#[derive(Default)]
struct Queue<'a> {
    /// In the order of their first mention.
    messages: Vec<Message<'a>>,
    places: HashMap<&'a Value, usize>,
    /// Its dequeues and drains.
    takes: Vec<&'a Operation>,
}

struct Message<'a> {
    value: &'a Value,
    /// The enqueues that may have had an effect, in the order of their invocations.
    sent: Vec<&'a Operation>,
    received: Vec<&'a Operation>,
}

impl<'a> Queue<'a> {
    fn message(&mut self, value: &'a Value) -> &mut Message<'a> {
        let place = *self.places.entry(value).or_insert(self.messages.len());
        if place == self.messages.len() {
            self.messages.push(Message { value, sent: Vec::new(), received: Vec::new() });
        }
        &mut self.messages[place]
    }

    fn add(&mut self, operation: &'a Operation) {
        if operation.function != Function::Enqueue {
            self.takes.push(operation);
            for value in taken_by(operation) {
                self.message(value).received.push(operation);
            }
        } else if operation.outcome != Type::Fail {
            self.message(&operation.value).sent.push(operation);
        }
    }

    fn refuse_inventions(&self) -> Result<(), Anomaly> {
        let invented = self.messages.iter().filter_map(|message| {
            let take = message.received.iter().min_by_key(|take| take.completed)?;
            (message.sent_before(take) == 0).then_some((message.value, take))
        });
        let Some((value, take)) = invented.min_by_key(|(_, take)| take.completed) else {
            return Ok(());
        };
        let text = format!("{take} gave {value}, which no enqueue could have put there");
        Err(take.violation("invented message", text))
    }

    fn refuse_repeats(&self) -> Result<(), Anomaly> {
        let repeats = self
            .messages
            .iter()
            .filter_map(|message| Some((message.value, message.first_repeat()?)));
        let Some((value, [before, again])) =
            repeats.clone().min_by_key(|(_, [_, again])| again.completed)
        else {
            return Ok(());
        };
        let (count, all) = (repeats.count(), self.messages.len());
        let text = format!(
            "{count} of {all} messages came out again, first {value}, from {before} and from {again}"
        );
        Err(again.violation("repeated message", text))
    }

    /// A message is lost if it never came out, though the queue was found empty after it was acknowledged.
    fn refuse_losses(&self) -> Result<(), Anomaly> {
        let mut missing = Vec::from_iter(self.messages.iter().flat_map(Message::missing));
        missing.sort_by_key(|enqueue| enqueue.completed);
        let Some(first) = missing.first() else { return Ok(()) };
        let last_empty = self.takes.iter().rfind(|take| leaves_nothing(take));
        let Some(empty) = last_empty.filter(|empty| first.completed < empty.invoked) else {
            let text = format!("the queue was not found empty after {first}; end by draining it");
            return Err(first.anomaly(AnomalyKind::Undecided, text));
        };
        let lost = missing.partition_point(|enqueue| enqueue.completed < empty.invoked);
        let all = self.messages.iter().flat_map(Message::acknowledged).count();
        let text = format!("{lost} of {all} acknowledged messages never came out, first {first}");
        let is_doubtful =
            |take: &&&Operation| take.outcome == Type::Info && take.invoked <= empty.completed;
        let doubtful = Vec::from_iter(self.takes.iter().filter(is_doubtful));
        if doubtful.len() < lost && doubtful.iter().all(|take| take.function == Function::Dequeue) {
            return Err(empty.violation("lost message", text));
        }
        let text = format!(
            "{text}\n  Operations of unknown outcome may have taken them, such as {}. Print `fail` for one whose message must come back",
            doubtful[0]
        );
        Err(empty.anomaly(AnomalyKind::Undecided, text))
    }
}

impl<'a> Message<'a> {
    /// Returns how many times it may have been enqueued by the end of `take`.
    fn sent_before(&self, take: &Operation) -> usize {
        self.sent.partition_point(|enqueue| enqueue.invoked <= take.completed)
    }

    /// Returns the first take that is one too many, after the take before it.
    fn first_repeat(&self) -> Option<[&'a Operation; 2]> {
        let mut takes = self.received.clone();
        takes.sort_by_key(|take| take.completed);
        let mut pairs = (2..).zip(takes.array_windows());
        pairs.find(|&(count, [_, again])| self.sent_before(again) < count).map(|(_, &pair)| pair)
    }

    fn acknowledged(&self) -> impl Iterator<Item = &'a Operation> {
        self.sent.iter().copied().filter(|enqueue| enqueue.outcome == Type::Ok)
    }

    /// Returns the acknowledged enqueues for which no later take is left over.
    fn missing(&self) -> impl Iterator<Item = &'a Operation> {
        let mut enqueues = Vec::from_iter(self.acknowledged());
        enqueues.sort_by_key(|enqueue| enqueue.completed);
        let mut takes =
            BTreeSet::from_iter(self.received.iter().map(|take| take.completed).zip(0..));
        enqueues.into_iter().filter(move |enqueue| {
            let own = takes.range((enqueue.invoked, 0)..).next().copied();
            own.and_then(|own| takes.take(&own)).is_none()
        })
    }
}

fn taken_by(take: &Operation) -> &[Value] {
    match (take.function, &take.value) {
        (_, Value::Null) => &[],
        (Function::Drain, Value::Array(messages)) => messages,
        (_, message) => std::slice::from_ref(message),
    }
}

fn leaves_nothing(take: &Operation) -> bool {
    take.outcome == Type::Ok && (take.function == Function::Drain || take.value.is_null())
}
