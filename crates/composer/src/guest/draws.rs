//! Chooses a run's commands and their times. Each choice takes new random bytes from the kernel just before
//! it is needed, so a fork or a branch changes all that come after it.

use alloc::string::String;
use alloc::vec::Vec;

use tidelock_composer::{Deed, Kind};

use crate::conductor::{Command, Conductor, NEVER};
use crate::linux;

/// The shortest time of drivers, as a share of the longest.
const SHORTEST_SHARE: u64 = 24;
/// That time has from 2 up to about so many bursts of starts.
const MAX_BURSTS: u64 = 64;
/// No more drivers run at once, and no more `anytime_` commands.
const MAX_WIDTH: u64 = 8;
/// A mix lasts for so many choices on average.
const CHOICES_OF_MIX: u64 = 24;

/// SplitMix64.
struct Dice(u64);

impl Dice {
    fn new() -> Self {
        Self(linux::random())
    }

    fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ (mixed >> 31)) % bound.max(1)
    }

    /// Each doubling of the range is about as likely as the next.
    fn log_uniform(&mut self, least: u64, most: u64) -> u64 {
        let least = least.max(1);
        let doublings = (most / least).max(1).next_power_of_two().ilog2();
        let low = least << self.below(doublings.into());
        (low + self.below(low + 1)).min(most.max(least))
    }

    /// Returns the place of a command, each as often as its `weight` says.
    fn pick(
        &mut self,
        commands: &[Command<'_>],
        weight: impl Fn(usize, &Command<'_>) -> u64,
    ) -> Option<usize> {
        let weights = Vec::from_iter(commands.iter().enumerate().map(|(at, one)| weight(at, one)));
        let (drawn, mut sum) = (self.below(weights.iter().sum()), 0);
        weights.iter().position(|weight| {
            sum += weight;
            drawn < sum
        })
    }

    fn pick_kind(
        &mut self,
        commands: &[Command<'_>],
        is_wanted: fn(Kind) -> bool,
    ) -> Option<usize> {
        self.pick(commands, |_, command| is_wanted(command.kind).into())
    }
}

/// How commands are started for a while. Some bugs need a crowd of one command, and others a lull.
struct Mix {
    width: usize,
    mean_pause_ms: u64,
    /// For each command.
    weights: Vec<u64>,
}

impl Mix {
    fn draw(dice: &mut Dice, commands: usize, length_ms: u64) -> Self {
        Self {
            width: dice.log_uniform(1, MAX_WIDTH) as usize,
            mean_pause_ms: dice.log_uniform(length_ms / MAX_BURSTS, length_ms / 2),
            weights: (0..commands).map(|_| dice.log_uniform(1, 16)).collect(),
        }
    }
}

struct Drawing<'a, 'b> {
    conductor: &'a mut Conductor<'b>,
    length_ms: u64,
    mix: Mix,
    /// It is to be the next driver, as soon as the others have ended.
    next_driver: Option<usize>,
    wants_drivers: bool,
    /// A driver has started, or an `anytime_` command of a template that has none.
    has_begun: bool,
}

/// Drivers are started for up to `duration_ms`.
pub fn conduct(conductor: &mut Conductor<'_>, duration_ms: u64) {
    let dice = &mut Dice::new();
    keep_one_template(dice, &mut conductor.commands);
    if let Some(first) = dice.pick_kind(&conductor.commands, |kind| kind == Kind::First) {
        conductor.perform(first, conductor.now_ms() + 1);
    }
    conductor.sleep_until(conductor.end_of_quiet_ms());

    let (dice, began_ms) = (&mut Dice::new(), conductor.now_ms());
    let length_ms = dice.log_uniform(duration_ms / SHORTEST_SHARE, duration_ms);
    let mix = Mix::draw(dice, conductor.commands.len(), length_ms);
    // Whether the run is a singleton's goes by its first driver.
    let next_driver = dice.pick_kind(&conductor.commands, Kind::is_driver);
    let mut drawing =
        Drawing { conductor, length_ms, mix, next_driver, wants_drivers: true, has_begun: false };
    drawing.drive(began_ms + length_ms);
    drawing.end(began_ms + 2 * duration_ms);
}

/// Each template is as likely as any other, however many commands it has.
fn keep_one_template(dice: &mut Dice, commands: &mut Vec<Command<'_>>) {
    let is_first_of_template = |place: usize, command: &Command<'_>| {
        commands[..place].iter().all(|earlier| earlier.template() != command.template()).into()
    };
    if let Some(place) = dice.pick(commands, is_first_of_template) {
        let template = String::from(commands[place].template());
        commands.retain(|command| command.template() == template);
    }
}

impl Drawing<'_, '_> {
    fn drive(&mut self, until_ms: u64) {
        let mut at_ms = self.conductor.now_ms() + 1;
        loop {
            let dice = &mut Dice::new();
            if dice.below(CHOICES_OF_MIX) == 0 {
                self.mix = Mix::draw(dice, self.conductor.commands.len(), self.length_ms);
            }
            self.conductor.sleep_until(at_ms);
            // Short commands overlap only if they start in one burst.
            if !self.start_one(dice, at_ms) || dice.below(2) == 0 {
                at_ms = self.conductor.now_ms() + 1 + dice.below(2 * self.mix.mean_pause_ms);
            }
            if at_ms >= until_ms && self.has_begun {
                return self.conductor.sleep_until(until_ms);
            }
        }
    }

    /// Returns whether any command could start.
    fn start_one(&mut self, dice: &mut Dice, at_ms: u64) -> bool {
        let Self { conductor, mix, next_driver, wants_drivers, .. } = self;
        let has_room = |is_alike| conductor.count(is_alike) < mix.width;
        let weight = |place: usize, command: &Command<'_>| {
            let is_wanted = match command.kind {
                Kind::Anytime => has_room(|kind| kind == Kind::Anytime),
                Kind::Parallel | Kind::Serial => {
                    *wants_drivers && next_driver.is_none() && has_room(Kind::is_driver)
                }
                _ => false,
            };
            if is_wanted && !command.is_gone { mix.weights[place] } else { 0 }
        };
        let due = next_driver.filter(|&place| conductor.allows(conductor.commands[place].kind));
        let Some(place) = due.or_else(|| dice.pick(&conductor.commands, weight)) else {
            return false;
        };
        let kind = conductor.commands[place].kind;
        if kind.is_driver() {
            *next_driver = Some(place).filter(|_| !conductor.allows(kind));
            if next_driver.is_some() {
                return false;
            }
        }
        *wants_drivers &= kind != Kind::Singleton;
        self.has_begun = true;
        conductor.start(place, at_ms);
        true
    }

    /// Runs one last command, if the template has any. An `eventually_` waits for no driver beyond `patience_ms`.
    fn end(&mut self, patience_ms: u64) {
        (self.wants_drivers, self.next_driver) = (false, None);
        let (dice, commands) = (&mut Dice::new(), &self.conductor.commands);
        let last = dice.pick_kind(commands, Kind::is_last);
        let eventually = dice.pick_kind(commands, |kind| kind == Kind::Eventually);
        let finally = last.filter(|&place| commands[place].kind == Kind::Finally);
        if let Some(place) = finally {
            self.conductor.log(self.conductor.now_ms(), Deed::Awaited, place);
        }
        let waits = last.is_none() || finally.is_some() || dice.below(2) == 0;
        let are_done = waits && self.await_drivers(eventually.map_or(NEVER, |_| patience_ms));
        if let Some(place) = if are_done { last } else { eventually } {
            self.conductor.perform(place, self.conductor.now_ms() + 1);
        }
    }

    /// Goes on with `anytime_` commands, ever less often. Returns whether all drivers have got to their own ends.
    fn await_drivers(&mut self, until_ms: u64) -> bool {
        let began_ms = self.conductor.now_ms();
        loop {
            let (dice, now_ms) = (&mut Dice::new(), self.conductor.now_ms());
            let pause_ms = self.mix.mean_pause_ms.max((now_ms - began_ms) / 8);
            let at_ms = until_ms.min(now_ms + 1 + dice.below(2 * pause_ms));
            if self.conductor.wait(at_ms, |conductor| conductor.count(Kind::is_driver) == 0) {
                return !self.conductor.has_lost_driver;
            }
            if at_ms == until_ms {
                return false;
            }
            self.start_one(dice, at_ms);
        }
    }
}
