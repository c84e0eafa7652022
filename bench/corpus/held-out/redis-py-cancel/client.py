"""Looks up users' pages in a cache, with a time limit on each request, and fills in those that are missing."""

import asyncio
import random
import sys

import redis.asyncio as redis


async def look_up(cache, user):
    page = await cache.get(user)
    if page is None:
        await cache.set(user, f"the page of {user}")
    elif page != f"the page of {user}":
        sys.exit(f"BUG: {user} was given {page}")


async def main():
    cache = redis.Redis(host="cache", decode_responses=True)
    while True:
        await asyncio.sleep(random.expovariate(5))
        try:
            await asyncio.wait_for(look_up(cache, f"user{random.randrange(10)}"), 2)
        except (TimeoutError, redis.RedisError) as error:
            print("request failed:", type(error).__name__)


asyncio.run(main())
