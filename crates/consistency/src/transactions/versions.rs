//! The order of each list's appends, as its longest read shows it, and the reads that no such order explains.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Isolation;
use crate::history::{Function, History, Operation, Type};
use crate::step::{Atom, Step, end_of};
use crate::{Anomaly, AnomalyKind, UNWRITTEN};

/// A place in [`Versions::transactions`].
pub type Transaction = u32;
/// A place in [`Versions::appends`].
pub type AppendId = u32;

#[derive(Default)]
pub struct Versions<'a> {
    /// In the order of their invocations.
    pub transactions: Vec<&'a Operation>,
    /// For each, whether it was acknowledged or seen. No other need have happened.
    is_committed: Vec<bool>,
    appends: Vec<Append<'a>>,
    pub lists: Vec<List<'a>>,
    list_numbers: HashMap<&'a Atom, u32>,
    /// Others may commit between a transaction's read and its commit, and so come before its own appends.
    may_be_overtaken: bool,
}

struct Append<'a> {
    writer: Transaction,
    list: u32,
    value: &'a Atom,
    /// The writer's append to this list before this one.
    previous: Option<AppendId>,
    is_writers_last: bool,
    is_read: bool,
}

pub struct List<'a> {
    key: &'a Atom,
    appends: Vec<AppendId>,
    longest_read: &'a [Atom],
    longest_reader: Transaction,
    /// The reads that disagree with the longest.
    rival_reads: Vec<(Transaction, &'a [Atom])>,
    /// The appends that the longest read shows.
    pub order: Vec<AppendId>,
    pub reads: Vec<Read>,
}

/// The first of each name at each list.
#[derive(Default)]
struct Anomalies(BTreeMap<u32, Vec<Anomaly>>);

impl Anomalies {
    fn note(&mut self, list: u32, outcome: Result<(), Anomaly>) {
        if let Err(anomaly) = outcome {
            let known = self.0.entry(list).or_default();
            if known.iter().all(|other| other.name != anomaly.name) {
                known.push(anomaly);
            }
        }
    }
}

pub struct Read {
    pub reader: Transaction,
    /// How many appends of other transactions it saw.
    pub seen: u32,
}

impl<'a> Versions<'a> {
    /// Also returns each list's first anomaly of each name. The wrong reads and elements are left out, and a list that has no
    /// order is left empty, so the rest can be checked.
    pub fn of(history: &'a History, isolation: Isolation) -> (Self, Vec<Anomaly>) {
        let mut versions =
            Self { may_be_overtaken: isolation == Isolation::ReadCommitted, ..Self::default() };
        let mut anomalies = Anomalies::default();
        for operation in &history.operations {
            if operation.function == Function::Txn {
                versions.add(operation, &mut anomalies);
            }
        }
        for list in 0..versions.lists.len() as u32 {
            let has_order = versions.put_in_order(list, &mut anomalies);
            let mut reads = std::mem::take(&mut versions.lists[list as usize].reads);
            reads.retain(|read| {
                has_order && {
                    let outcome = versions.check_end(&versions.lists[list as usize], read);
                    let is_right = outcome.is_ok();
                    anomalies.note(list, outcome);
                    is_right
                }
            });
            let list = &mut versions.lists[list as usize];
            list.reads = reads;
            if !has_order {
                (list.appends, list.order) = Default::default();
            }
        }
        (versions, anomalies.0.into_values().flatten().collect())
    }

    pub fn operation(&self, transaction: Transaction) -> &'a Operation {
        self.transactions[transaction as usize]
    }

    pub fn writer(&self, append: AppendId) -> Transaction {
        self.append(append).writer
    }

    fn append(&self, append: AppendId) -> &Append<'a> {
        &self.appends[append as usize]
    }

    /// Returns one append for each committed writer of `list` that no read of it shows.
    pub fn unread(&self, list: &List<'_>) -> Vec<AppendId> {
        let is_unread = |&id: &AppendId| {
            let Append { writer, previous, is_read, .. } = *self.append(id);
            previous.is_none() && !is_read && self.is_committed[writer as usize]
        };
        list.appends.iter().copied().filter(is_unread).collect()
    }

    pub fn describe_append(&self, append: AppendId) -> String {
        let Append { list, value, .. } = *self.append(append);
        format!("append of {value} to key {}", self.lists[list as usize].key)
    }

    /// Returns an anomaly that is placed at the last of the `transactions` to complete.
    pub fn anomaly_among(
        &self,
        transactions: impl IntoIterator<Item = Transaction>,
        kind: AnomalyKind,
        text: String,
    ) -> Anomaly {
        let places = transactions.into_iter().map(|number| self.operation(number).place());
        Anomaly { kind, name: None, place: places.max_by_key(|&(_, at)| at), text }
    }

    /// The `problem` calls the `transactions` T1, T2 and so on.
    pub fn anomaly(
        &self,
        kind: AnomalyKind,
        problem: String,
        transactions: &[Transaction],
    ) -> Anomaly {
        let shown = (1..).zip(transactions).take(super::SHOWN_TRANSACTIONS);
        let lines = shown.map(|(number, &one)| format!("\n  T{number} is {}", self.operation(one)));
        let text = problem + &String::from_iter(lines);
        self.anomaly_among(transactions.iter().copied(), kind, text)
    }

    fn violation(
        &self,
        name: &str,
        problem: String,
        transactions: &[Transaction],
    ) -> Result<(), Anomaly> {
        Err(self.anomaly(AnomalyKind::Violation, problem, transactions).named(name))
    }

    fn add(&mut self, operation: &'a Operation, anomalies: &mut Anomalies) {
        let transaction = self.transactions.len() as Transaction;
        self.transactions.push(operation);
        self.is_committed.push(operation.outcome == Type::Ok);
        for step in &operation.steps {
            let (Step::Append { key, .. } | Step::Read { key, .. }) = step;
            let list = self.list_number(key);
            let latest = self.lists[list as usize].appends.last().copied();
            let own = latest.filter(|&append| self.writer(append) == transaction);
            match step {
                Step::Append { value, .. } => self.add_append(transaction, list, own, value),
                Step::Read { list: elements, .. } if operation.outcome == Type::Ok => {
                    anomalies.note(list, self.add_read(transaction, list, own, elements));
                }
                Step::Read { .. } => {}
            }
        }
    }

    fn list_number(&mut self, key: &'a Atom) -> u32 {
        *self.list_numbers.entry(key).or_insert_with(|| {
            let (appends, order, longest_read, longest_reader) = Default::default();
            self.lists.push(List {
                key,
                appends,
                longest_read,
                longest_reader,
                rival_reads: Vec::new(),
                order,
                reads: Vec::new(),
            });
            self.lists.len() as u32 - 1
        })
    }

    fn add_append(
        &mut self,
        writer: Transaction,
        list: u32,
        previous: Option<AppendId>,
        value: &'a Atom,
    ) {
        if let Some(previous) = previous {
            self.appends[previous as usize].is_writers_last = false;
        }
        self.lists[list as usize].appends.push(self.appends.len() as AppendId);
        self.appends.push(Append {
            writer,
            list,
            value,
            previous,
            is_writers_last: true,
            is_read: false,
        });
    }

    /// `own` is the reader's latest append to that list.
    fn add_read(
        &mut self,
        reader: Transaction,
        list: u32,
        own: Option<AppendId>,
        elements: &'a [Atom],
    ) -> Result<(), Anomaly> {
        let mut others = elements;
        for append in std::iter::successors(own, |&later| self.append(later).previous) {
            if others.split_off_last() != Some(self.append(append).value) {
                let append = self.describe_append(append);
                return self.violation(
                    "internal inconsistency",
                    format!("T1 did not read its own {append} where it had put it"),
                    &[reader],
                );
            }
        }
        let elements = if self.may_be_overtaken { others } else { elements };
        let List { key, longest_read, longest_reader, .. } = self.lists[list as usize];
        if let Some(place) = longest_read.iter().zip(elements).position(|(old, new)| old != new) {
            let [old, new] = [longest_read, elements].map(|read| end_of(&read[..=place]));
            let problem = format!(
                "two reads of key {key} disagree: T1's begins with {old}, and T2's with {new}"
            );
            self.lists[list as usize].rival_reads.push((reader, elements));
            return self.violation("incompatible order", problem, &[longest_reader, reader]);
        }
        let list = &mut self.lists[list as usize];
        if elements.len() > longest_read.len() {
            (list.longest_read, list.longest_reader) = (elements, reader);
        }
        list.reads.push(Read { reader, seen: others.len() as u32 });
        Ok(())
    }

    /// Returns who appended each value to `list`. A transaction that failed may be tried again with the same values.
    fn appends_by_value(&self, list: &List<'_>) -> Result<HashMap<&'a Atom, AppendId>, Anomaly> {
        let has_failed = |append| self.operation(self.writer(append)).outcome == Type::Fail;
        let mut by_value = HashMap::with_capacity(list.appends.len());
        for &append in &list.appends {
            let known = by_value.entry(self.append(append).value).or_insert(append);
            if *known == append || has_failed(*known) {
                *known = append;
            } else if !has_failed(append) {
                let problem = format!(
                    "the {} may have been made twice; append each value once",
                    self.describe_append(append)
                );
                let writers = [*known, append].map(|append| self.writer(append));
                return Err(self.anomaly(AnomalyKind::Undecided, problem, &writers));
            }
        }
        Ok(by_value)
    }

    /// Returns whether the list's appends have an order.
    fn put_in_order(&mut self, number: u32, anomalies: &mut Anomalies) -> bool {
        let list = &self.lists[number as usize];
        let by_value = match self.appends_by_value(list) {
            Ok(by_value) => by_value,
            Err(anomaly) => {
                anomalies.note(number, Err(anomaly));
                return false;
            }
        };
        let (key, longest_read, mut has_order) =
            (list.key, list.longest_read, list.rival_reads.is_empty());
        for &(reader, elements) in &list.rival_reads {
            self.appends_in(number, elements, &by_value, &|_| reader, anomalies);
        }
        let first_reader = |place| list.first_reader_of(place);
        let appends = self.appends_in(number, longest_read, &by_value, &first_reader, anomalies);
        // How many right elements come before each place.
        let mut right_before = vec![0];
        for (place, append) in appends.into_iter().enumerate() {
            right_before.push(right_before[place] + u32::from(append.is_some()));
            let Some(append) = append.filter(|_| has_order) else { continue };
            let list = &self.lists[number as usize];
            let Append { writer, previous, value, .. } = *self.append(append);
            let wrong = |name: &str, problem: &str, writer: Transaction| {
                let problem = format!("T1 read {value} at key {key}{problem}");
                self.violation(name, problem, &[list.first_reader_of(place), writer])
            };
            let outcome = if previous.is_some_and(|previous| !self.append(previous).is_read) {
                wrong("reordered appends", ", and not before it what T2 had appended first", writer)
            } else if previous.is_none()
                && let Some(&before) = list.order.last()
                && !self.append(before).is_writers_last
            {
                wrong("G0", ", which came between two appends of T2's (G0)", self.writer(before))
            } else {
                self.appends[append as usize].is_read = true;
                self.is_committed[writer as usize] = true;
                self.lists[number as usize].order.push(append);
                Ok(())
            };
            has_order = outcome.is_ok();
            anomalies.note(number, outcome);
        }
        for read in &mut self.lists[number as usize].reads {
            read.seen = right_before[read.seen as usize];
        }
        has_order
    }

    /// Returns the append of each of the `elements` that a read of `list` has, unless no read should have it.
    fn appends_in(
        &self,
        list: u32,
        elements: &[Atom],
        by_value: &HashMap<&'a Atom, AppendId>,
        reader_of: &dyn Fn(usize) -> Transaction,
        anomalies: &mut Anomalies,
    ) -> Vec<Option<AppendId>> {
        let (mut appends, mut seen, mut names) = (Vec::new(), HashSet::new(), HashSet::new());
        for (place, value) in elements.iter().enumerate() {
            let append = by_value.get(value).copied();
            let writer = append.map(|append| self.writer(append));
            let wrong = match writer {
                None => Some((UNWRITTEN, ", which nobody appended")),
                Some(writer) if self.operation(writer).outcome == Type::Fail => {
                    Some(("G1a", " from T2, which failed (G1a)"))
                }
                Some(_) if !seen.insert(append) => {
                    Some(("duplicate element", " twice, and T2 appended it once"))
                }
                Some(_) => None,
            };
            if let Some((name, problem)) = wrong.filter(|&(name, _)| names.insert(name)) {
                let problem =
                    format!("T1 read {value} at key {}{problem}", self.lists[list as usize].key);
                let involved = Vec::from_iter([reader_of(place)].into_iter().chain(writer));
                anomalies.note(list, self.violation(name, problem, &involved));
            }
            appends.push(append.filter(|_| wrong.is_none()));
        }
        appends
    }

    /// What a read shows of others must end where one of them ended.
    fn check_end(&self, list: &List<'_>, &Read { reader, seen }: &Read) -> Result<(), Anomaly> {
        let Some(&last) = list.order[..seen as usize].last() else { return Ok(()) };
        let Append { writer, is_writers_last, .. } = *self.append(last);
        if writer == reader {
            let problem = format!("T1 read its own {} too early", self.describe_append(last));
            self.violation("future read", problem, &[reader])
        } else if !is_writers_last {
            let problem =
                format!("T1 read T2's {}, and not its next one (G1b)", self.describe_append(last));
            self.violation("G1b", problem, &[reader, writer])
        } else {
            Ok(())
        }
    }
}

impl List<'_> {
    /// Returns the first transaction that saw the element at `place`.
    fn first_reader_of(&self, place: usize) -> Transaction {
        let first = self.reads.iter().find(|read| read.seen as usize > place);
        first.map_or(self.longest_reader, |read| read.reader)
    }
}
