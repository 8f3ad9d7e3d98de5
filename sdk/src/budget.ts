const MOST_SAVED = 20;
const EARNED_BY_A_SUCCESS = 0.1;

/** Quick retries hide a lone failure, but multiply the load when everything fails. So they must be earned. */
export class Budget {
  #saved = MOST_SAVED;

  earn(): void {
    this.#saved = Math.min(MOST_SAVED, this.#saved + EARNED_BY_A_SUCCESS);
  }

  /** Whether a quick retry can be afforded. */
  spend(): boolean {
    if (this.#saved < 1) return false;
    this.#saved -= 1;
    return true;
  }
}
