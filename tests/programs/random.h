// Random numbers for the guests that fuzz: SplitMix64, so that no C library has a say.
#pragma once

#include <stdint.h>

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define PICK(array) (array)[draw(COUNT(array))]

static const uint64_t SHIM = 0x6f0000000000, USER_END = 0x7ffffffff000;
static uint64_t state;

// Below `bound`, or any number if that is zero.
static uint64_t draw(uint64_t bound) {
    uint64_t mixed = state += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ mixed >> 30) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ mixed >> 27) * 0x94d049bb133111eb;
    return bound ? (mixed ^ mixed >> 31) % bound : mixed ^ mixed >> 31;
}
