"""Keeps settings in a pickleDB file, and changes one now and then. A crash may lose the latest changes, but not the whole file."""

import random
import sys
import time

import pickledb


def open_database():
    """The database, and the function that saves it, which version 1 renamed."""
    if hasattr(pickledb, "load"):
        db = pickledb.load("settings.db", auto_dump=False, sig=False)
        return db, db.dump
    db = pickledb.PickleDB("settings.db")
    return db, db.save


try:
    db, save = open_database()
except ValueError as error:
    sys.exit(f"BUG: the settings can't be read: {error}")
if sys.argv[1] == "create":
    db.set("owner", "alice")
    save()
    sys.exit()
if db.get("owner") != "alice":
    sys.exit("BUG: the settings are gone")
while True:
    time.sleep(random.expovariate(1))
    db.set(f"option{random.randrange(20)}", random.randrange(100))
    save()
    print("saved")
