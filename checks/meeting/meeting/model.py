"""What the cluster must hold, and who may see it. A backup is a copy of this, and a restore puts that copy back."""

from dataclasses import dataclass, field
from fnmatch import fnmatchcase

Rows = list[tuple[int, ...]]
DAY_S = 86400
SHOPS = list(range(5))


@dataclass(frozen=True)
class User:
    name: str
    password: str
    grants: tuple[str, ...]

    def may(self, right: str, name: str) -> bool:
        return right in self.grants or any(fnmatchcase(f"{right}:{name}", grant) for grant in self.grants)

    def may_any(self, right: str) -> bool:
        return any(grant.split(":")[0] == right for grant in self.grants)

    def is_shown(self, topic: str) -> bool:
        return any(self.may(right, topic) for right in ("produce", "read", "administer"))


@dataclass(frozen=True)
class Sale:
    shop: int
    number: int
    at: int


@dataclass
class Model:
    sales: list[Sale] = field(default_factory=list)
    # The values in each topic, and in the latest deleted one of each name.
    topics: dict[str, list[str]] = field(default_factory=lambda: {"sales": []})
    trash: dict[str, list[str]] = field(default_factory=dict)
    # What the first job's view of totals is called now.
    totals: str = "totals"
    # No row of `events` lies within a day of it, so it does not matter how far it has risen.
    floor: int = 0
    # Each added job multiplies its sums by a factor that no earlier one had.
    jobs: dict[str, int] = field(default_factory=dict)
    # The first job's tables in the named epoch.
    named: dict[str, Rows] | None = None
    # The offset of the last sale.
    offset: int = -1

    def tables(self) -> dict[str, Rows]:
        """Those of the first job, sorted."""
        events: Rows = sorted((sale.shop, sale.number, sale.at) for sale in self.sales if sale.at >= self.floor)
        return {self.totals: totals_of(self.sales), "events": events}


def totals_of(sales: list[Sale], factor: int = 1) -> Rows:
    numbers = {shop: [sale.number for sale in sales if sale.shop == shop] for shop in SHOPS}
    return [(shop, len(its), sum(its) * factor) for shop, its in numbers.items() if its]


def first_job(totals: str) -> str:
    return f"{added_job(1, totals)};\nCREATE MATERIALIZED VIEW events AS SELECT shop, number, at FROM sales"


def added_job(factor: int, totals: str = "totals") -> str:
    return f"""CREATE SOURCE sales (shop BIGINT, number BIGINT, at BIGINT) WITH (topic = 'sales');
        CREATE MATERIALIZED VIEW {totals} AS
        SELECT shop, count(*) AS a, sum(number * {factor})::bigint AS b FROM sales GROUP BY shop"""
