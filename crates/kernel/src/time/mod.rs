//! Clocks, and the timers that programs set.
