"""The users, with their roles, own datasets, quotas and expiries."""

from corrow.database import Database
from corrow.display import size, text_table
from corrow.times import iso


def user_table(db: Database) -> str:
    found = db.read("users")
    rights = found.get("rights", {})
    rows = [[name, role] for name, role in sorted(found["users"].items())]
    for row in rows if rights else []:
        own = rights.get(row[0], {"write": [], "quota": None})
        row += [" ".join(own["write"]), size(own["quota"]) if own["quota"] else ""]
    expiries = found.get("expires", {})
    for row in rows if expiries else []:
        row.append(iso(expiries[row[0]]) if row[0] in expiries else "")
    extra = (["owns", "quota"] if rights else []) + (["expires"] if expiries else [])
    return text_table(["user", "role", *extra], rows)
