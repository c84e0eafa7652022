// Sorts so many numbers with a nested function, whose trampoline shares a page of the stack with variables.
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

int main(int count, char **arguments) {
    long length = atol(arguments[1]), comparisons = 0;
    int *numbers = calloc(length, sizeof(int));
    for (long index = 0; index < length; index++) numbers[index] = rand();
    int compare(const void *one, const void *other) { return comparisons++, *(int *)one - *(int *)other; }
    qsort(numbers, length, sizeof(int), compare);
    printf("%ld comparisons in %ld us\n", comparisons, clock());
}
